#include "replication/background_window.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace buddy {
namespace {

constexpr double kInitialBytesPerSecond = 64 * kKiB;
constexpr double kRequestsPerWindow = 2;
constexpr double kEfficientWindowBytes = 64 * kKiB;
// Each request costs both servers as much as a guest's write, and shorter ones fragment the
// target's copy. So they have this size even in a smaller window, unless they would occupy a link
// for more than kMaxTransferTime.
constexpr uint64_t kEfficientRequestBytes = 64 * kKiB;
constexpr Duration kMaxTransferTime = 200us;
// If all recent delays are higher by this much, the measured transfer times no longer apply.
constexpr Duration kMaxPathChange = 10ms;
// A reply changes the logarithm of the window by one step, and a very late one by up to two.
constexpr double kStep = 0.1;
constexpr double kMaxDecreaseSteps = 2;
// Added to the rate by each timely reply, so that slow streams catch up with fast ones.
constexpr double kAdditiveBytesPerSecond = 2 * kKiB;
// The first delays may all have met a queue, so their minimum does not yet describe the path.
constexpr uint64_t kMinPathReplyCount = 16;
// See BackgroundLimits. Beyond kMaxQueueDelay no floor applies, so that a floor that exceeds the
// capacity cannot make peers suspect each other.
constexpr Duration kFloorQueueDelay = 20ms;
constexpr Duration kMaxQueueDelay = 200ms;
// A round trip that rises by this much at once includes a TCP retransmission timeout, or a pause.
constexpr Duration kLossDelayIncrease = 150ms;
// What a reply multiplies the floor's share by. They cancel out if 8% of the replies decrease it.
constexpr double kFloorDecreaseFactor = 0.7;
constexpr double kFloorIncreaseFactor = 1.03;
constexpr double kMinFloorShare = 0.1;

}  // namespace

uint64_t BackgroundWindow::get_request_bytes() const {
  // On a long path, the window is mostly in transit, and half of it would exceed the allowed delay.
  const double window_share_bytes =
      std::clamp(window_bytes_ * allowed_share_, std::min(window_bytes_, kEfficientWindowBytes),
                 window_bytes_) /
      kRequestsPerWindow;
  const uint64_t size_bytes = std::max(static_cast<uint64_t>(window_share_bytes), efficient_bytes_);
  return std::max<uint64_t>(size_bytes / kBlockBytes, 1) * kBlockBytes;
}

Duration BackgroundWindow::get_send_interval() const {
  if (reply_count_ == 0) return Duration::zero();
  const double rate = std::min(window_bytes_ / to_seconds(latest_delay_), ceiling_rate_);
  return from_seconds(static_cast<double>(sent_bytes_) / std::max(rate, min_rate_));
}

Duration BackgroundWindow::get_send_delay(uint64_t unanswered_bytes, MonotonicTime now) {
  const bool is_full =
      unanswered_bytes > 0 && static_cast<double>(unanswered_bytes) >= window_bytes_;
  const Duration delay =
      is_full ? Duration::max() : std::max(send_time_ + get_send_interval(), now) - now;
  is_limiting_ |= delay > Duration::zero();
  return delay;
}

void BackgroundWindow::record_send(uint64_t size_bytes, MonotonicTime now) {
  send_time_ = now;
  sent_bytes_ = size_bytes;
}

// A short queue overflows instead of growing, so its delay alone would never lower the floor.
void BackgroundWindow::record_round_trip(uint64_t size_bytes, Duration round_trip,
                                         bool has_retransmitted) {
  round_trip = std::max<Duration>(round_trip, 1us);
  size_limit_.record_round_trip(size_bytes, round_trip);
  const Duration previous = std::exchange(latest_round_trip_, round_trip);
  if (reply_count_ == 0) return;
  const bool is_loss =
      has_retransmitted && round_trip > std::max(previous, target_delay_) + kLossDelayIncrease;
  // Neither one late reply nor those that waited behind the same retransmission show a queue.
  const Duration queue_delay = std::min(round_trip, previous) - target_delay_;
  const bool is_queued = queue_delay > kFloorQueueDelay && queue_delay < kLossDelayIncrease;
  const bool is_congested = is_loss || (is_queued && floor_share_ < 1);
  floor_share_ *= is_congested ? kFloorDecreaseFactor : kFloorIncreaseFactor;
  floor_share_ = std::clamp(floor_share_, kMinFloorShare, 1.0);
}

// A long delay whose lower end stays constant at the minimum rate is a longer path or another
// sender's queue. Only the queue grows when this stream sends more.
void BackgroundWindow::detect_longer_path(Duration allowed_delay) {
  const bool is_queued = latest_delay_ > max_rerouted_delay_ + allowed_delay + 2 * kFloorQueueDelay;
  rerouted_delay_ = is_queued ? 0s : std::min(rerouted_delay_, latest_delay_);
  if (window_bytes_ > kBlockBytes || latest_delay_ <= min_delay_ + kMaxQueueDelay) {
    long_delays_.clear();
    return;
  }
  long_delays_.push_back(latest_delay_);
  if (long_delays_.size() < kMinPathReplyCount) return;
  const auto middle = long_delays_.begin() + kMinPathReplyCount / 2;
  const Duration drift = *std::min_element(long_delays_.begin(), middle) -
                         *std::min_element(middle, long_delays_.end());
  const auto [lowest, highest] = std::ranges::minmax(long_delays_);
  if (std::chrono::abs(drift) <= kFloorQueueDelay / 2 && highest <= lowest + kMaxQueueDelay) {
    rerouted_delay_ = lowest;
    max_rerouted_delay_ = highest;
  }
  long_delays_.erase(long_delays_.begin());
}

// Only a standing queue lowers the floor. On a starved host most delays are long, but not all.
bool BackgroundWindow::is_below_floor(bool is_competing) const {
  const Duration standing_delay = std::ranges::min(recent_delays_);
  if (standing_delay >= target_delay_ + kMaxQueueDelay) return false;
  const double share =
      is_competing
          ? 1
          : std::min(to_seconds(target_delay_ + kFloorQueueDelay) / to_seconds(standing_delay),
                     1.0);
  const Duration mean_delay =
      std::reduce(recent_delays_.begin(), recent_delays_.end()) / std::ssize(recent_delays_);
  return window_bytes_ < share * min_rate_ * to_seconds(mean_delay);
}

void BackgroundWindow::adjust_ceiling(uint64_t size_bytes, const BackgroundLimits& limits) {
  if (limits.calm_bytes_per_second == 0) {
    ceiling_rate_ = kNoCeiling;
    return;
  }
  const double calm_rate = std::max(static_cast<double>(limits.calm_bytes_per_second), min_rate_);
  if (ceiling_rate_ == kNoCeiling) ceiling_rate_ = window_bytes_ / to_seconds(latest_delay_);
  // Time counts only as far as the stream uses its ceiling.
  const double seconds = std::min(static_cast<double>(size_bytes) / ceiling_rate_, 1.0);
  if (limits.ceiling_growth_per_second < 0 ||
      2 * window_bytes_ > ceiling_rate_ * to_seconds(latest_delay_))
    ceiling_rate_ *= std::exp(limits.ceiling_growth_per_second * seconds);
  ceiling_rate_ = std::max(ceiling_rate_, calm_rate);
}

void BackgroundWindow::record_reply(uint64_t size_bytes, Duration delay,
                                    const BackgroundLimits& limits) {
  latest_delay_ = std::max<Duration>(delay, 1us);
  min_delay_ = std::min(min_delay_, latest_delay_);
  if (reply_count_ == 0) recent_delays_.fill(latest_delay_);
  recent_delays_[reply_count_ % recent_delays_.size()] = latest_delay_;
  if (limits.is_competing) floor_share_ = 1;
  min_rate_ = std::max<double>(floor_share_ * static_cast<double>(limits.min_bytes_per_second),
                               kMinBytesPerSecond);
  detect_longer_path(limits.allowed_delay);
  // This path may be slower than those that the foreground takes.
  const Duration path_delay =
      ++reply_count_ >= kMinPathReplyCount ? std::max(min_delay_, rerouted_delay_) : 0s;
  if (reply_count_ <= kMinPathReplyCount)
    initial_mean_delay_ += latest_delay_ / int64_t{kMinPathReplyCount};
  const Duration base_delay =
      limits.base_delay > 0s ? limits.base_delay : std::min(initial_mean_delay_, kFloorQueueDelay);
  target_delay_ = std::max(base_delay, path_delay) + limits.allowed_delay;
  allowed_share_ = to_seconds(limits.allowed_delay) / to_seconds(target_delay_);
  const bool has_standing_queue = std::ranges::min(recent_delays_) > min_delay_ + kMaxPathChange;
  efficient_bytes_ = has_standing_queue ? 0
                                        : std::min(size_limit_.get_max_bytes(kMaxTransferTime),
                                                   kEfficientRequestBytes);

  const double round_trip_seconds = to_seconds(std::min(latest_delay_, target_delay_));
  if (reply_count_ == 1) window_bytes_ = kInitialBytesPerSecond * round_trip_seconds;
  // The replies of one round trip take a bounded number of steps, however many they are.
  const double weight =
      std::min(1.0, kRequestsPerWindow * static_cast<double>(size_bytes) / window_bytes_);
  adjust_ceiling(size_bytes, limits);
  // With some slack, so that jitter does not keep the rate below the ceiling.
  const double window_rate = window_bytes_ / to_seconds(latest_delay_);
  const bool is_above_maximum = window_rate > 2 * ceiling_rate_ ||
                                (limits.max_bytes_per_second > 0 &&
                                 window_rate > static_cast<double>(limits.max_bytes_per_second));
  if ((latest_delay_ > target_delay_ || is_above_maximum) && !is_below_floor(limits.is_competing)) {
    const double step_count =
        std::clamp(to_seconds(latest_delay_) / to_seconds(target_delay_), 1.0, kMaxDecreaseSteps);
    window_bytes_ *= std::exp(-weight * step_count * kStep);
  } else if (std::exchange(is_limiting_, false)) {
    window_bytes_ *= std::exp(weight * kStep);
    window_bytes_ += weight * kAdditiveBytesPerSecond * round_trip_seconds;
  }
  window_bytes_ = std::max({window_bytes_, kMinBytesPerSecond * to_seconds(target_delay_),
                            limits.min_request_share * static_cast<double>(efficient_bytes_)});
}

}  // namespace buddy
