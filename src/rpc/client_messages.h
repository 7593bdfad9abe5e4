#pragma once

// The native protocol between a client and a storage server. The client opens one channel per
// server, shared by all volumes, and sends ClientHello first.

#include <cstdint>

#include "common/identifiers.h"
#include "common/units.h"
#include "common/write_identity.h"
#include "rpc/frame_type.h"
#include "rpc/server_advice.h"

namespace buddy {

inline constexpr uint64_t kMaxRequestBytes = 256 * kKiB;
// What a client may have in flight per volume.
inline constexpr size_t kMaxRequestsInFlight = 256;
inline constexpr uint64_t kMaxBytesInFlight = 8 * kMiB;
// A server refuses a request that it could not finish within this time.
inline constexpr Duration kServerHoldTimeout = 3s;
// A client counts as alive for this long after a frame. It has as long to answer a PresenceProbe,
// and to connect to a new primary.
inline constexpr Duration kClientPresenceTimeout = 3s;
// A client pings an idle channel at this interval. With a longer one, TCP's keepalives would start.
inline constexpr Duration kClientKeepaliveInterval = 18s;

// A client repeats Operation::kHandover at this interval.
inline constexpr Duration kHandoverInterval = 200ms;
// The primary asks the controller to cancel a reservation that no request has used for this long.
inline constexpr Duration kReservationTimeout = 10s;

// No write waits longer for the WriteHolds of one primary.
inline constexpr Duration kWriteHoldTimeout = 1s;

struct ClientHello {
  static constexpr FrameType kType = FrameType::kClientHello;
  ClientId client{};
  DiskId server{};  // The server closes the channel if this is not its disk.
};

// The server echoes it at once with its payload, as an urgent frame.
struct ClientPing {
  static constexpr FrameType kType = FrameType::kClientPing;
  int64_t time = 0;  // The client's monotonic clock, in nanoseconds.
};

// Asks a client for a ClientPing.
struct PresenceProbe {
  static constexpr FrameType kType = FrameType::kPresenceProbe;
  uint64_t reserved = 0;
};

enum class Operation : uint32_t {
  // Any byte range of up to kMaxRequestBytes. The data is the payload of the write or the reply.
  kRead = 1,
  kWrite,
  // A block-aligned range of any length.
  kZero,
  // A block-aligned range of any length. The reply's payload is an array of StatusRun that
  // describes a non-empty prefix.
  kBlockStatus,
  // The payload is a proto::AttachmentChange, and the reply's a proto::AttachmentResult.
  // length_bytes is the request's age in milliseconds, including the lookup of the volume.
  kChangeAttachments,
  // Tells the buddy the Health of the client's path to the primary in `flags`, and for how many
  // milliseconds that has lasted in `length_bytes`. `offset_bytes` is the oldest request's age in
  // milliseconds. The buddy reports to the controller, and replies kOk with its epoch if it already
  // is the primary. A client that cannot reach the buddy tells the primary that age instead.
  kHandover,
  // With kReaderFlag, the client reads without an attachment, and wants each ReconnectNotice of
  // this epoch. It also gets an earlier one for a size above a nonzero length_bytes. Without the
  // flag, the client has stopped reading.
  kAnnounceReader,
  // Sends the volume's clients a ReconnectNotice with length_bytes as the size. Ends with
  // kClientUnreachable if one has answered no probe for kClientPresenceTimeout.
  kRequestReconnect,
  // Reserves the volume for a deletion or a rollback. The reply's payload is a ReservationReport,
  // followed by the result of make_inherited_table.
  // length_bytes is the table's expected version, so a delayed request stalls no later client.
  kReserve,
  // Begins a WriteHold, unless one is in force. The reply's payload is its 64-bit identifier.
  kHoldWrites,
};

constexpr bool is_query(Operation operation) {
  return operation == Operation::kRead || operation == Operation::kBlockStatus;
}

constexpr bool is_modification(Operation operation) {
  return operation == Operation::kWrite || operation == Operation::kZero;
}

// kReserve: also if the volume has attachments.
inline constexpr uint32_t kForceFlag = 1;
// See kAnnounceReader.
inline constexpr uint32_t kReaderFlag = 2;
// Primaries have answered kWaitingForClient for kClientPresenceTimeout in total, so only a
// connected client counts as alive. Each new primary would otherwise restart the wait.
inline constexpr uint32_t kWaitExpiredFlag = 4;
// On a request with a range: the client polls for the reply, and asks both members to poll too.
inline constexpr uint32_t kPollingFlag = 8;
// On a server's query for an import: the reply waits for the re-copy budget, for any time.
inline constexpr uint32_t kImportFlag = 16;

// What a read or a block status request refers to. Both are 0 for the volume's current content.
struct SnapshotSelection {
  // The snapshot's sequence. Such a request needs no attachment.
  Sequence selected = 0;
  // kBlockStatus: a run is zero if it was not written between this sequence and `selected`.
  Sequence earlier = 0;
};

struct ClientRequest {
  static constexpr FrameType kType = FrameType::kClientRequest;
  uint64_t request_id = 0;  // Unique per attempt.
  VolumeId volume{};
  Epoch epoch{};
  // The VolumeAccess of a read or a write.
  uint64_t generation = 0;
  uint64_t rollback_count = 0;
  // The client raises it whenever it abandons an unanswered attempt. The primary then refuses every
  // lower-numbered request of that generation, or change of that client, that is not in its log.
  uint64_t connection_number = 0;
  // For a write: the highest ClientReply::read_count that the client has received in `epoch`.
  uint64_t read_count = 0;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  // The latest ClientReply::committed_sequence that this client has received for the volume.
  Sequence acknowledged_sequence = 0;
  SnapshotSelection snapshots;
  Operation operation{};
  uint32_t flags = 0;
  WriteIdentity identity;  // For kWrite and kZero.
  // The epoch of that sequence, and the highest generation whose request has got one.
  Epoch acknowledged_epoch{};
  uint64_t acknowledged_generation = 0;
  DeliveredRange delivered;
  // Unless 0: the ClientReply::read_count in `epoch` of a request that was
  // sent after this one had been submitted.
  uint64_t submit_read_count = 0;
};

enum class ReplyStatus : uint64_t {
  kOk = 0,

  // Retryable. A refused write is either in the log already or never will be.

  // This server is the primary in the reply's epoch. If that is newer, retry with it at once.
  kWrongEpoch = 1,
  kNotPrimary = 2,
  kUnavailable = 3,
  // The request's connection_number is outdated.
  kSuperseded = 4,
  // Retry at once with the table's version from the payload, a proto::AttachmentResult.
  kVersionMismatch = 5,
  // The result depends on whether another client is alive, which its probe has not shown yet.
  kWaitingForClient = 6,
  // The volume is reserved for a deletion or a rollback. Another primary would refuse the request
  // too, and would have to start the rollback again.
  kRollingBack = 7,
  // A block is damaged, and a copy that may hold it is awaited.
  kWaitingForRepair = 8,
  // A write needs spare space. Its repetitions tell the primary that it still waits, so they must
  // be less than kServerHoldTimeout apart.
  kWaitingForSpace = 9,
  // Another client may have used the write's range. Retry at once with the reply's read_count.
  kReadCountOutdated = 10,
  // The ByteRange in the payload, a part of the repeated write, has taken effect. Send the rest.
  kPartlyApplied = 11,

  // Final.

  // The client may only read. For kReserve, the payload describes the attachments.
  kAttachedElsewhere = 16,
  // The request's attachment has been removed or opened again, or the volume rolled back. A payload
  // is the text of another reason.
  kFenced = 17,
  kInvalidRequest = 18,
  kNoSpace = 19,
  // A block fails its checksum and no other copy holds it.
  kDamaged = 20,
  // The same, but an absent copy may hold it.
  kDamagedOnReachableCopies = 21,
  kSnapshotDeleted = 24,
  // kRequestReconnect: only the other clients have been sent the notice.
  kClientUnreachable = 26,
  // The key of the channel has no right to this request.
  kDenied = 27,
  // The write may be the repetition of one that has taken effect, or may be new, and the two would
  // have different results.
  kAmbiguousWrite = 28,
};

struct ClientReply {
  static constexpr FrameType kType = FrameType::kClientReply;
  uint64_t request_id = 0;
  ReplyStatus status{};
  Epoch epoch{};
  uint64_t read_count = 0;  // See ReadBarrier.
  // For a successful request with a generation: at least the sequence of what it has written or
  // read. Otherwise 0.
  Sequence committed_sequence = 0;
  // The rest affects only the client's FlowControl.
  Duration server_time{};  // From the request's arrival until its result.
  // The part of a recent write's server_time that the network to the buddy took.
  Duration buddy_round_trip{};
  ServerAdvice advice;  // For a write, that of both members.
};

struct ByteRange {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;

  uint64_t get_end_bytes() const { return offset_bytes + length_bytes; }
};

struct ReservationReport {
  uint64_t number = 0;
  uint64_t table_version = 0;
};

// Asks a client to close the volume's NBD connections, so that their users learn the size.
struct ReconnectNotice {
  static constexpr FrameType kType = FrameType::kReconnectNotice;
  VolumeId volume{};
  uint64_t size_bytes = 0;
};

struct StatusRun {
  uint64_t length_bytes = 0;
  uint64_t is_zero = 0;
};

}  // namespace buddy
