#pragma once

#include "common/units.h"
#include "rpc/control.pb.h"

namespace buddy {

// The prepares of many grants finish one candidate at a time. For a while after such grants, a
// batch to the leader waits for the other commit requests, because each message costs it two
// packets.
class BatchDelay {
 public:
  void handle_message(const proto::ControllerMessage& message, MonotonicTime now) {
    if (message.grants_size() >= kMinGrantCount) end_time_ = now + kPeriod;
  }
  Duration get_delay(MonotonicTime now) const { return now < end_time_ ? kDelay : 0s; }

 private:
  static constexpr int kMinGrantCount = 24;
  static constexpr Duration kDelay = 30ms;
  static constexpr Duration kPeriod = 1s;

  MonotonicTime end_time_{};
};

}  // namespace buddy
