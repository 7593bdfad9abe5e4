#pragma once

// The protocol on the link between two servers. There is one frame per volume and step; the channel
// batches them. Heartbeats, joins, leaves and prepare replies are urgent frames, and reads rely on
// their mutual order: a Leave arrives before every heartbeat that was sent after it.

#include <cstdint>

#include "common/attachment.h"
#include "common/identifiers.h"
#include "common/units.h"
#include "rpc/frame_type.h"
#include "rpc/restore_point.h"
#include "rpc/server_advice.h"

namespace buddy {

// The first frame in each direction.
struct PeerHello {
  static constexpr FrameType kType = FrameType::kPeerHello;
  DiskId sender{};
  DiskId receiver{};
  uint64_t address_hash = 0;  // Of the address that the sender registers.
};

// A ping, the immediate echo of one, or only a changed condition. A payload is padding.
struct PeerHeartbeat {
  static constexpr FrameType kType = FrameType::kPeerHeartbeat;
  uint64_t ping_number = 0;  // Counts the sender's pings to this peer, from 1.
  int64_t ping_time = 0;     // The sender's monotonic clock, in nanoseconds.
  uint64_t echoed_number = 0;
  int64_t echoed_time = 0;
  uint16_t condition = 0;  // A proto::ServerCondition.
  // The limit of the receiver's UnreservedWindow, in units of kMaxRequestBytes.
  uint16_t unreserved_window_size = 0;
  uint8_t needs_link = 0;
  uint8_t requests_polling = 0;  // See kPollingFlag.
  uint8_t space_shortage = 0;    // A SpaceShortage.
  uint8_t is_network_slow = 0;   // See proto::Heartbeat.
};

// Primary to buddy: continue `epoch` on this channel.
struct Join {
  static constexpr FrameType kType = FrameType::kJoin;
  VolumeId volume{};
  Epoch epoch{};
};

// A buddy that cannot continue answers with Leave instead.
struct JoinReply {
  static constexpr FrameType kType = FrameType::kJoinReply;
  VolumeId volume{};
  Epoch epoch{};
  Sequence received_sequence = 0;
  Sequence durable_sequence = 0;
};

// The sender will never act in `epoch` again.
struct Leave {
  static constexpr FrameType kType = FrameType::kLeave;
  VolumeId volume{};
  Epoch epoch{};
  // 1 if the sender leaves a healthy pair to follow a directive, for which it has a grant.
  uint64_t is_planned = 0;
};

// A LogEntry without its data.
struct EntryHeader {
  Sequence sequence = 0;
  uint64_t kind = 0;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

// An AttachmentState is encoded as this, followed by its table.
struct AttachmentHeader {
  uint64_t reservation = 0;
  RollbackOutcome rollback_outcome{};
  Sequence rollback_snapshot = 0;
  uint64_t table_bytes = 0;
};

// The payload is the entry's data, or its AttachmentState.
struct Append {
  static constexpr FrameType kType = FrameType::kAppend;
  VolumeId volume{};
  Epoch epoch{};
  Sequence watermark = 0;
  EntryHeader entry;
  MonotonicTime send_time{};
};

// The Append of an entry with a WriteRecord. Since kVersion8.
struct RecordedAppend {
  static constexpr FrameType kType = FrameType::kAppend;
  Append append;
  WriteRecord record;  // Absent if length_bytes is 0.
};

struct AppendReply {
  static constexpr FrameType kType = FrameType::kAppendReply;
  VolumeId volume{};
  Epoch epoch{};
  Sequence durable_sequence = 0;
  // The latest Append's send_time, plus the time since it arrived. The primary subtracts it from
  // its clock to get the round trip of the network alone.
  MonotonicTime echo_time{};
  ServerAdvice advice;
};

// Precedes the first Append of each link session and of each size, because the controller's view
// may reach the buddy later or never. It is also repeated while a change of the lineage stays
// unreplicated. The payload is the primary's serialized VolumeView.
struct ForwardedView {
  static constexpr FrameType kType = FrameType::kForwardedView;
  VolumeId volume{};
};

// The buddy's proto::StoredLineage, which the primary passes on to the controller.
struct ForwardedViewReply {
  static constexpr FrameType kType = FrameType::kForwardedViewReply;
  VolumeId volume{};
  Epoch epoch{};
  Sequence decided_sequence = 0;
  uint64_t has_copied_parent = 0;
};

// Carries the watermark when no Append follows.
struct Watermark {
  static constexpr FrameType kType = FrameType::kWatermark;
  VolumeId volume{};
  Epoch epoch{};
  Sequence watermark = 0;
};

// The payload is the AttachmentState as of start_sequence, and the tail: for each entry, its
// EntryHeader and its payload. An array of SequencedRecord follows.
struct Prepare {
  static constexpr FrameType kType = FrameType::kPrepare;
  VolumeId volume{};
  Epoch epoch{};
  Sequence start_sequence = 0;
  Sequence keep_through = 0;
  uint16_t is_other_member = 0;
  uint16_t is_proposer_truncated = 0;  // From the grant.
  uint16_t is_proposer_restarted = 0;
  // In the proposer's view. The candidate's may be missing or outdated.
  uint16_t has_complete_member = 0;
  RestorePoint restore_point;  // From the grant.
  // From the grant. Only this process accepts, so no two copies of a store join one epoch.
  uint64_t candidate_incarnation = 0;
  uint64_t write_record_count = 0;  // 0 before kVersion8.
};

struct SequencedRecord {
  Sequence sequence = 0;  // Of its tail entry, or 0 for a record of the AttachmentState.
  WriteRecord record;
};

enum class PrepareOutcome : uint64_t {
  kAccepted = 1,  // Also joins the epoch on this channel.
  kRefused,
  kLongerLog,  // The candidate is the other member, and proposes instead.
};

// kLongerLog may have a payload: see encode_tail_repair.
struct PrepareReply {
  static constexpr FrameType kType = FrameType::kPrepareReply;
  VolumeId volume{};
  Epoch epoch{};
  PrepareOutcome outcome{};
  uint64_t durable_position = 0;
};

// Asks for an intact copy of one version of a block.
struct BlockRequest {
  static constexpr FrameType kType = FrameType::kBlockRequest;
  VolumeId volume{};
  uint64_t request_id = 0;
  uint64_t block = 0;
  Sequence version = 0;
};

enum class BlockOutcome : uint64_t {
  kFound = 1,   // The payload is the block.
  kSuperseded,  // A later version is committed.
  kAbsent,      // Not stored, or corrupt here too.
  kUnknown,     // The version may be in the tail, or the disk has failed.
  kUnreadable,  // Stored, but the device fails to read it now.
};

struct BlockReply {
  static constexpr FrameType kType = FrameType::kBlockReply;
  uint64_t request_id = 0;
  BlockOutcome outcome{};
};

}  // namespace buddy
