#pragma once

#include "client/request.h"

namespace buddy {

// Limits the bytes that one volume has in flight, so that its backlog waits in the client and not
// in network queues that it shares with other volumes.
class FlowControl {
 public:
  static constexpr uint64_t kWindowBytes = 768 * kKiB;

  // Of all volumes of one client.
  struct SharedState {};

  explicit FlowControl(SharedState&) {}

  // Whether a part of `request` may be sent now.
  bool check_window(const VolumeRequest&, MonotonicTime) const {
    return charged_bytes_ < kWindowBytes;
  }
  // The longest part into which `request` is split.
  uint64_t get_part_bytes(const VolumeRequest&, MonotonicTime) const { return max_part_bytes_; }

  void add_attempt(RequestPart& part) {
    part.charged_bytes = std::max(part.get_transfer_bytes(), kKiB);
    charged_bytes_ += part.charged_bytes;
  }
  // The attempt no longer counts as in flight. It may be repeated.
  void remove_attempt(RequestPart& part) { charged_bytes_ -= std::exchange(part.charged_bytes, 0); }
  void handle_success(const RequestPart&, const ClientReply& reply, MonotonicTime) {
    max_part_bytes_ = std::clamp<uint64_t>(reply.advice.max_part_bytes / kBlockBytes * kBlockBytes,
                                           kBlockBytes, kMaxRequestBytes);
  }
  void handle_path_change() {}
  void handle_loss(MonotonicTime) {}

 private:
  uint64_t charged_bytes_ = 0;
  uint64_t max_part_bytes_ = kMaxRequestBytes;
};

}  // namespace buddy
