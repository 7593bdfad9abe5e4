#pragma once

#include <algorithm>
#include <cstddef>

#include "rpc/client_messages.h"

namespace buddy {

// Congestion control for the writes of one volume. A network queue that delays heartbeats beyond
// the lease stops all service, and resends would then keep that queue full. See
// journal/overload.md.
class WriteWindow {
 public:
  // Returns false if the window is full.
  [[nodiscard]] bool try_start_attempt() {
    if (attempt_count_ >= max_attempt_count_) return false;
    ++attempt_count_;
    return true;
  }
  void finish_attempt() { --attempt_count_; }

  // Call for each reply to a write. Latency is no signal, since a slow disk needs a full window.
  void adjust_size(bool is_congested) {
    max_attempt_count_ = std::clamp<size_t>(
        is_congested ? max_attempt_count_ / 2 : max_attempt_count_ + 1, 1, kMaxRequestsInFlight);
  }

  // A long queue also silences channels, and then no reply arrives.
  void handle_channel_loss() {
    if (attempt_count_ > 0) max_attempt_count_ = 1;
  }

 private:
  size_t attempt_count_ = 0;
  size_t max_attempt_count_ = kMaxRequestsInFlight;
};

}  // namespace buddy
