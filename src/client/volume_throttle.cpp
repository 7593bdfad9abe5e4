#include "client/volume_throttle.h"

namespace buddy {
namespace {

// After its wait, a session keeps its share for this long. The others thereby make up for a request
// that arrived during a wait which they had computed without it.
constexpr Duration kShareTimeout = 10s;

}  // namespace

std::shared_ptr<SharedRateLimits::Limiters> SharedRateLimits::get_limiters(VolumeId volume,
                                                                           MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(limiters_, [now](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    const std::lock_guard entry_lock(entry.second->mutex);
    return entry.second->operations.is_full(now) && entry.second->bytes.is_full(now);
  });
  std::shared_ptr<Limiters>& limiters = limiters_[volume];
  if (limiters == nullptr) limiters = std::make_shared<Limiters>();
  return limiters;
}

void VolumeThrottle::set_rates(MonotonicTime now, uint64_t operations_per_second,
                               uint64_t bytes_per_second) {
  if (operations_per_second == operations_per_second_ && bytes_per_second == bytes_per_second_)
    return;
  operations_per_second_ = operations_per_second;
  bytes_per_second_ = bytes_per_second;
  send_time_ = MonotonicTime::min();
  if (operations_per_second == 0 && bytes_per_second == 0) return limiters_.reset();
  limiters_ = shared_ != nullptr ? shared_->get_limiters(volume_, now)
                                 : std::make_shared<SharedRateLimits::Limiters>();
  const std::lock_guard lock(limiters_->mutex);
  limiters_->operations.set_rate(operations_per_second);
  limiters_->bytes.set_rate(bytes_per_second);
  send_time_ = now + limiters_->get_delay(now);
}

Duration VolumeThrottle::begin_wait(MonotonicTime now) {
  if (send_time_ <= now) return Duration::zero();
  throttled_time_ += send_time_ - std::max(now, wait_end_time_);
  wait_end_time_ = send_time_;
  return send_time_ - now;
}

Duration VolumeThrottle::get_throttled_time(Runtime& runtime) const {
  if (limiters_ == nullptr) return throttled_time_;
  return throttled_time_ - std::max(wait_end_time_ - runtime.get_time(), Duration::zero());
}

void VolumeThrottle::consume(MonotonicTime now, uint64_t operation_count, uint64_t size_bytes) {
  if (limiters_ == nullptr) return;
  const std::lock_guard lock(limiters_->mutex);
  limiters_->operations.consume(now, operation_count);
  limiters_->bytes.consume(now, size_bytes);
  auto& busy_times = limiters_->busy_times;
  MonotonicTime& busy_time = busy_times[this] = MonotonicTime::max();
  std::erase_if(busy_times, [now](const auto& entry) { return entry.second < now; });
  // Some of the busy sessions may have been closed.
  const int64_t session_count =
      std::min(std::ssize(busy_times), limiters_.use_count() - (shared_ != nullptr ? 1 : 0));
  const Duration duration = std::max(limiters_->operations.get_duration(operation_count),
                                     limiters_->bytes.get_duration(size_bytes));
  send_time_ =
      std::min(now + limiters_->get_delay(now),
               std::max(send_time_, now - RateLimiter::kBurstDuration) + session_count * duration);
  busy_time = send_time_ + kShareTimeout;
}

}  // namespace buddy
