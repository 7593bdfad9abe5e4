#pragma once

#include <algorithm>
#include <cstddef>

#include "rpc/client_messages.h"

namespace buddy {

// Congestion control for the writes of one volume. A network queue that delays heartbeats beyond
// the lease stops all service, and resends would then keep that queue full. Latency is not the
// signal, because a slow disk needs a full window. See journal/overload.md.
class WriteWindow {
 public:
  // Returns false if the window is full.
  [[nodiscard]] bool try_start_attempt() {
    if (attempt_count_ >= max_attempt_count_) return false;
    ++attempt_count_;
    return true;
  }
  void finish_attempt() { --attempt_count_; }
  bool is_reduced() const { return max_attempt_count_ < kMaxRequestsInFlight; }

  void handle_reply(bool is_congested, bool is_refusal) {
    if (is_congested) {
      max_attempt_count_ = std::max<size_t>(max_attempt_count_ / 2, 1);
    } else if (!is_refusal) {
      max_attempt_count_ = std::min(max_attempt_count_ + 1, kMaxRequestsInFlight);
    }
  }

  // A long queue also silences the channel, and then no reply arrives.
  void handle_channel_loss() {
    if (attempt_count_ > 0) max_attempt_count_ = 1;
  }

 private:
  size_t attempt_count_ = 0;
  size_t max_attempt_count_ = kMaxRequestsInFlight;
};

}  // namespace buddy
