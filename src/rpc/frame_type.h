#pragma once

#include <cstdint>

namespace buddy {

// Every frame type of every native connection. Never reuse a number.
enum class FrameType : uint16_t {
  // 1-15 are reserved for the channel's handshake and fragments.

  // Client and server: client_messages.h.
  kClientHello = 16,
  kClientPing = 17,
  kClientRequest = 18,
  kClientReply = 19,
  kReconnectNotice = 20,
  kPresenceProbe = 21,

  // Server and server: peer_messages.h.
  kPeerHello = 32,
  kPeerHeartbeat = 33,
  kJoin = 34,
  kJoinReply = 35,
  kLeave = 36,
  kLeaveReply = 37,
  kAppend = 38,
  kAppendReply = 39,
  kWatermark = 40,
  kPrepare = 41,
  kPrepareReply = 42,
  kBlockRequest = 43,
  kBlockReply = 44,
  kForwardedView = 45,
  kBackgroundBlockRequest = 46,  // repair_messages.h.
  kForwardedViewReply = 52,
  // The revocations, as the protobuf message KeyRecords. A server also sends it to the leader.
  kRevocations = 110,

  // Fill source and fill target: fill_messages.h.
  kFillOpen = 64,
  kFillData = 65,
  kFillReply = 66,

  // To and from a controller: the protobuf message of the same name.
  kLeadership = 80,
  kServerMessage = 81,
  kControllerMessage = 82,
  kRouteRequest = 83,
  kRouteUpdate = 84,
  kAdminRequest = 85,
  kAdminReply = 86,
  kProcessReport = 90,
  // A RouteRequest of a client without a leader. A standby answers its `volumes`, once.
  kStandbyRouteRequest = 95,
  kTestReport = 100,
  kCellReport = 200,
  kCellAnswer = 201,
};

}  // namespace buddy
