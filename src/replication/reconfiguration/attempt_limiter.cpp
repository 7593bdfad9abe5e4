#include "replication/reconfiguration/attempt_limiter.h"

namespace buddy {

AttemptLimiter::Permit::~Permit() {
  if (state_ == State::kQueued) limiter_.queue_.erase(limiter_.queue_.iterator_to(*this));
  release();
}

bool AttemptLimiter::Permit::try_acquire() {
  if (state_ == State::kAcquired) release();
  if (state_ == State::kIdle && limiter_.available_count_ == 0) {
    state_ = State::kQueued;
    limiter_.queue_.push_back(*this);
  }
  if (state_ == State::kQueued) return false;
  if (state_ == State::kIdle) --limiter_.available_count_;
  state_ = State::kAcquired;
  return true;
}

void AttemptLimiter::Permit::release() {
  if (state_ != State::kGranted && state_ != State::kAcquired) return;
  state_ = State::kIdle;
  if (limiter_.queue_.empty()) {
    ++limiter_.available_count_;
    return;
  }
  Permit& next = limiter_.queue_.front();
  limiter_.queue_.pop_front();
  next.state_ = State::kGranted;
  next.on_granted_();
}

void AttemptLimiter::Permit::prioritize() {
  if (state_ != State::kQueued) return;
  limiter_.queue_.splice(limiter_.queue_.begin(), limiter_.queue_,
                         limiter_.queue_.iterator_to(*this));
}

}  // namespace buddy
