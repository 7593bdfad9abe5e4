#pragma once

// What a fill flow puts on links with an MTU of 1,500. Sources pay these costs in advance, and the
// budget allocator reserves room for them. FillPacer::charge_traffic charges any excess.

#include <algorithm>
#include <cstdint>

#include "common/units.h"
#include "rpc/fill_messages.h"
#include "rpc/frame_codec.h"
#include "rpc/handshake.h"

namespace buddy {

inline constexpr uint64_t kSegmentBytes = 1448;
// Ethernet, IPv4, and TCP with timestamps. A bare acknowledgement has this size.
inline constexpr uint64_t kPacketHeaderBytes = 66;
// A leased byte is a byte of a full segment, so it allows this many bytes on the forward links.
inline constexpr double kHeaderFactor = 1 + double{kPacketHeaderBytes} / kSegmentBytes;

// The target of the flow in which a disk sends to the imports of other cells. No disk has this
// identifier.
inline constexpr DiskId kExportTarget{};

// Bytes on the links from the source to the target, and on those back.
struct FillCost {
  uint64_t forward_bytes = 0;
  uint64_t reverse_bytes = 0;
};

// The cost of a frame whose header and payload have `content_bytes`: its segments, one
// acknowledgement per two of them, the FillReply, and the acknowledgement of that.
constexpr FillCost compute_frame_cost(uint64_t content_bytes) {
  const uint64_t stream_bytes = sizeof(FramePrefix) + content_bytes;
  const uint64_t segment_count = divide_rounding_up(stream_bytes, kSegmentBytes);
  const uint64_t acknowledgement_count = divide_rounding_up(segment_count, 2);
  return {
      stream_bytes + (segment_count + 1) * kPacketHeaderBytes,
      sizeof(FramePrefix) + sizeof(FillReply) + (acknowledgement_count + 1) * kPacketHeaderBytes};
}

// TCP's handshake and close, and the channel's handshake. A SYN has 8 more bytes of options.
inline constexpr FillCost kConnectionCost = {
    8 + 7 * kPacketHeaderBytes + 2 * sizeof(FramePrefix) + sizeof(HandshakeHello) +
        sizeof(HandshakeResponse),
    8 + 6 * kPacketHeaderBytes + sizeof(FramePrefix) + sizeof(HandshakeChallenge)};

// What a slow flow may save up in each direction: the largest frame with one block, and the reverse
// bytes of a connection and its first frames.
inline constexpr FillCost kMinFlowBurst = {5632, 1024};

// A flow may send this much of its leased rate at once.
inline constexpr Duration kFlowBurstDuration = 100ms;

// A flow sends a frame only while fewer bytes than this are unanswered. Those may leave the socket
// buffers together, and a source that was frozen sends that many before it learns of it.
constexpr uint64_t compute_window_bytes(uint64_t leased_rate) {
  return std::clamp<uint64_t>(leased_rate / (1s / kFlowBurstDuration), 1, 8 * kMiB);
}

// The window, and the frame that exceeds it.
constexpr uint64_t compute_max_unanswered_bytes(uint64_t leased_rate) {
  return compute_window_bytes(leased_rate) * 3 / 2 + kMinFlowBurst.forward_bytes;
}

// The reverse bytes per leased byte: that of large frames, and that of fills of a single block.
inline constexpr double kMinReverseShare = 0.026;
inline constexpr double kMaxReverseShare = 0.1;

// The most bytes per second that `flow_count` flows, whose leases add up to `leased_rate`, may
// cause on the reverse links. A flow sends up to 40 frames per second until they reach 64 KiB, and
// kReplyRatePerFlow covers their replies.
constexpr double compute_reverse_rate(double leased_rate, uint64_t flow_count = 1) {
  constexpr uint64_t kReplyRatePerFlow = 8 * kKiB;
  return std::min(
      kMaxReverseShare * leased_rate,
      kMinReverseShare * leased_rate + static_cast<double>(flow_count * kReplyRatePerFlow));
}

}  // namespace buddy
