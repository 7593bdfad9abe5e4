#pragma once

// Repairs that no client request waits for. They use the peer link, within the re-copy budget.

#include "common/units.h"
#include "rpc/peer_messages.h"

namespace buddy {

// A BlockReply with data waits until the source's fill flow to the requester has paid for it.
struct BackgroundBlockRequest {
  static constexpr FrameType kType = FrameType::kBackgroundBlockRequest;
  BlockRequest request;
  // The requester's monotonic clock, in nanoseconds. See FlowRate.target_heartbeat_time.
  int64_t target_time = 0;
};

// Of one requester at a time.
inline constexpr size_t kMaxBackgroundRequestCount = 32;
// Both ends drop the pending requests after this time without progress.
inline constexpr Duration kBackgroundRepairTimeout = 5s;

}  // namespace buddy
