#pragma once

#include "rpc/client_messages.h"

namespace buddy {

// How long primaries have answered one request with kWaitingForClient. See kWaitExpiredFlag.
class ClientWait {
 public:
  void record_refusal(MonotonicTime now) {
    if (now <= last_refusal_time_ + kMaxRefusalInterval) duration_ += now - last_refusal_time_;
    last_refusal_time_ = now;
  }
  bool has_expired() const { return duration_ >= kClientPresenceTimeout; }

 private:
  // Exceeds a retry delay and a round trip. In a longer gap, the other client may have had no
  // primary.
  static constexpr Duration kMaxRefusalInterval = 1s;

  Duration duration_{};
  MonotonicTime last_refusal_time_ = MonotonicTime::min();
};

}  // namespace buddy
