#include "replication/reconfiguration/attempt_limiter.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

// A round of timely prepares doubles the limit, and the next round must not be late.
constexpr Duration kLateLatency = kAttemptTimeout / 2;
constexpr Duration kTimelyLatency = kLateLatency / 2;

}  // namespace

void AttemptLimiter::Permit::cancel() {
  if (state_ != State::kQueued) return release();
  limiter_.queue_.erase(limiter_.queue_.iterator_to(*this));
  state_ = State::kIdle;
}

bool AttemptLimiter::Permit::try_acquire() {
  if (state_ == State::kAcquired) release();
  if (state_ == State::kIdle && limiter_.admitted_count_ >= limiter_.limit_) {
    state_ = State::kQueued;
    limiter_.queue_.push_back(*this);
  }
  if (state_ == State::kQueued) return false;
  if (state_ == State::kIdle) ++limiter_.admitted_count_;
  state_ = State::kAcquired;
  decrease_count_ = limiter_.decrease_count_;
  return true;
}

void AttemptLimiter::Permit::release() {
  if (state_ != State::kGranted && state_ != State::kAcquired) return;
  state_ = State::kIdle;
  --limiter_.admitted_count_;
  limiter_.grant_queued_permits();
}

void AttemptLimiter::Permit::prioritize() {
  if (state_ != State::kQueued) return;
  limiter_.queue_.splice(limiter_.queue_.begin(), limiter_.queue_,
                         limiter_.queue_.iterator_to(*this));
}

void AttemptLimiter::Permit::record_prepare_latency(Duration latency) {
  if (latency > kLateLatency) return record_prepare_failure();
  if (latency <= kTimelyLatency)
    limiter_.set_limit(std::min(limiter_.limit_ + 1, limiter_.max_count_));
}

void AttemptLimiter::Permit::record_prepare_failure() {
  // An attempt from before the last decrease says nothing about the current limit, and one among
  // few attempts has another cause.
  if (decrease_count_ != limiter_.decrease_count_ ||
      limiter_.admitted_count_ <= limiter_.min_count_) {
    return;
  }
  ++limiter_.decrease_count_;
  limiter_.limit_ =
      std::max(std::min(limiter_.limit_, limiter_.admitted_count_) / 2, limiter_.min_count_);
}

void AttemptLimiter::set_limit(size_t limit) {
  limit_ = limit;
  grant_queued_permits();
}

void AttemptLimiter::grant_queued_permits() {
  while (admitted_count_ < limit_ && !queue_.empty()) {
    Permit& next = queue_.front();
    queue_.pop_front();
    ++admitted_count_;
    next.state_ = Permit::State::kGranted;
    next.on_granted_();
  }
}

}  // namespace buddy
