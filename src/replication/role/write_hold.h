#pragma once

#include <functional>
#include <memory>

#include "rpc/client_messages.h"
#include "runtime/runtime.h"

namespace buddy {

// Keeps a primary from appending writes, for a snapshot of a group (see admin/snapshot_group.h).
//
// Invariant: get_id() returns one value only between two consecutive writes of the log. Each hold
// has a new random identifier, so a delayed request cannot revive one that has ended.
class WriteHold {
 public:
  // `on_end` runs after each hold, outside any call of this object.
  WriteHold(Runtime& runtime, std::function<void()> on_end)
      : runtime_(runtime), on_end_(std::move(on_end)) {}

  // 0 while writes are admitted.
  uint64_t get_id() const { return id_; }

  // Does not extend a hold that is in force. The timeout counts from `oldest_write_time`, so
  // consecutive holds do not add up.
  void begin_hold(MonotonicTime oldest_write_time) {
    if (id_ != 0) return;
    id_ = runtime_.generate_random() | 1;
    if (!timer_) {
      timer_ = runtime_.create_timer([this] {
        id_ = 0;
        on_end_();
      });
    }
    timer_->start(
        std::max(oldest_write_time + kWriteHoldTimeout - runtime_.get_time(), Duration::zero()));
  }

  void end_hold() {
    if (std::exchange(id_, 0) != 0) timer_->start(Duration::zero());
  }

 private:
  Runtime& runtime_;
  const std::function<void()> on_end_;
  uint64_t id_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
