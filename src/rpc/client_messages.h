#pragma once

// The native protocol between a client and a storage server. The client opens one channel per
// server, shared by all volumes, and sends ClientHello first.

#include <cstdint>

#include "common/identifiers.h"
#include "common/units.h"
#include "rpc/disk_advice.h"
#include "rpc/frame_type.h"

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
// The longest permit of kAllowHandover.
inline constexpr Duration kMaxHandoverTimeout = 24h;
// The primary asks the controller to cancel a reservation that no request has used for this long.
inline constexpr Duration kReservationTimeout = 10s;
inline constexpr size_t kMaxClientDescriptionBytes = 256;

// The payload describes the client's process and host, for operators.
struct ClientHello {
  static constexpr FrameType kType = FrameType::kClientHello;
  ClientId client{};  // Odd, or the primary refuses to change an attachment for it.
  DiskId server{};    // The server closes the channel if this is not its disk.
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
  // Compare-and-swap: attach_generation is the expected current generation, and the reply carries
  // the new one. Repeating a successful attach succeeds again with the same generation. The payload
  // is a WriteClaim or empty. Without a claim, a permit makes the client a standby instead of the
  // holder, and the reply's payload is then its claim. length_bytes is the request's age in
  // milliseconds, including the lookup of the volume.
  kAttach,
  // Without kReaderFlag, the client also stops reading.
  kDetach,
  // Tells the buddy the Health of the client's path to the primary in `flags`, and for how many
  // milliseconds that has lasted in `length_bytes`. `offset_bytes` is the oldest request's age in
  // milliseconds. The buddy reports to the controller, and replies kOk with its epoch if it already
  // is the primary. A client that cannot reach the buddy tells the primary that age instead.
  kHandover,

  // The next three need no attachment. The reply's payload is an AttachmentReport.
  kInspect,
  // Lets the clients that open the volume within length_bytes seconds take it from its holder,
  // which the first of them to write does. 0 revokes that.
  kAllowHandover,
  // Sends the attached clients a ReconnectNotice with length_bytes as the size. Ends with
  // kClientUnreachable if one has answered no probe for kClientPresenceTimeout.
  kRequestReconnect,
  // The reply's payload is a WriteClaim, which is not granted if the volume is in use. If the
  // request's payload is a ClaimRequest instead of empty, the reply's is a ClaimReport.
  // length_bytes is as for kAttach.
  kRequestClaim,
  // Reserves the volume for a deletion or a rollback, or fails with kAttachedElsewhere if it has a
  // client. With kForceFlag, only a connected one counts. See kIgnoreAllClients, also for the
  // reply.
  kReserve,
  // The payload is a ClientRecord, which the volume stores, changes or removes as its state says.
  kRecordClient,
  // Removes the records of the clients that can no longer write. See also
  // AttachFence::ForgottenSessions. The reply is that of kInspect.
  kForgetClients,
};

// kAttach and kRequestClaim: take the volume from another live client.
inline constexpr uint32_t kForceFlag = 1;
// kAttach and kRequestClaim: if this client is the holder, another of its users is writing.
inline constexpr uint32_t kOtherWriterFlag = 2;
// The client may read whether or not it is the holder.
inline constexpr uint32_t kReaderFlag = 4;
// The client may read while the claim for `owner` is current, and keeps other writers out.
inline constexpr uint32_t kStandbyFlag = 8;
// kInspect: until its next request, the reader only waits for its users to reconnect.
inline constexpr uint32_t kIdleFlag = 16;
// kAttach and kRequestClaim: primaries have answered kWaitingForWriter for kClientPresenceTimeout
// in total since one last found a writer connected, so only a connected writer counts. Each primary
// would otherwise restart the wait.
inline constexpr uint32_t kWaitExpiredFlag = 32;
// kRequestClaim: the claim may be for the last writer's reconnect, so its attach must neither use
// up a permit nor void the claims of standbys.
inline constexpr uint32_t kLastWriterFlag = 64;
// kInspect: until the reader's next one, none of its connected users may write. The owner's tag or
// process may therefore continue through another client, even if this one is the holder.
inline constexpr uint32_t kNoWriterFlag = 128;
// kAttach: primaries have answered kWaitingForDetach or kWaitingForWriter for
// kClientPresenceTimeout in total, so a connected holder causes a final refusal.
inline constexpr uint32_t kDetachWaitExpiredFlag = 256;
// The tag or process that attached as `owner` is connected to this reader, or is its idle holder,
// and has not written through it. Until a request without this flag, the reader keeps other writers
// out while that owner is the last.
inline constexpr uint32_t kMovedOwnerFlag = 512;
// With kMovedOwnerFlag: every such session of this reader got its claim under a handover permit.
inline constexpr uint32_t kMovedStandbyFlag = 1024;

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
  uint64_t attach_generation = 0;
  uint64_t owner = 0;  // See AttachFence.
  // Per attachment. The client raises it whenever it abandons an unanswered attempt. The primary
  // then refuses every lower-numbered request that is not yet in its log.
  uint64_t connection_number = 0;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  // The highest ClientReply::committed_sequence that this client has received for the volume.
  Sequence acknowledged_sequence = 0;
  SnapshotSelection snapshots;
  Operation operation{};
  uint32_t flags = 0;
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
  // kAttach: retry with the reply's attach_generation.
  kGenerationMismatch = 5,
  // Another writer may be alive or have written. A new primary would have to find that out again.
  kWaitingForWriter = 6,
  // The volume is reserved for a deletion or a rollback. Another primary would refuse the request
  // too, and would have to start the rollback again.
  kRollingBack = 7,
  // A block is damaged, and a copy that may hold it is awaited.
  kWaitingForRepair = 8,
  // A write needs spare space. Its repetitions tell the primary that it still waits, so they must
  // be less than kServerHoldTimeout apart.
  kWaitingForSpace = 9,
  // Another writer is connected, but may be about to detach. This wait is no evidence of an
  // absence.
  kWaitingForDetach = 10,

  // Final.

  kAttachedElsewhere = 16,
  // Another attachment has replaced the request's.
  kFenced = 17,
  kInvalidRequest = 18,
  kNoSpace = 19,
  // A block fails its checksum and no other copy holds it.
  kDamaged = 20,
  // The same, but an absent copy may hold it.
  kDamagedOnReachableCopies = 21,
  kSnapshotDeleted = 24,
  // kAttach: it may have begun under a permit, so its client may expect to become a standby.
  kPermitExpired = 25,
  // kRequestReconnect: only the other clients have been sent the notice.
  kClientUnreachable = 26,
};

struct ClientReply {
  static constexpr FrameType kType = FrameType::kClientReply;
  uint64_t request_id = 0;
  ReplyStatus status{};
  Epoch epoch{};
  uint64_t attach_generation = 0;
  // The number of the client that attached last.
  uint64_t owner = 0;
  // For a successful kWrite or kZero: at least its sequence. Otherwise 0.
  Sequence committed_sequence = 0;
  // The rest affects only the client's FlowControl.
  Duration server_time{};  // From the request's arrival until its result.
  // The part of a recent write's server_time that the network to the buddy took.
  Duration buddy_round_trip{};
  DiskAdvice advice;  // For a write, that of both members.
};

// Followed by the descriptions of the holder and the other clients, one per line.
struct AttachmentReport {
  uint16_t has_holder = 0;
  uint16_t is_holder_connected = 0;
  uint16_t has_standbys = 0;       // No client has attached since the last permit.
  uint16_t may_omit_clients = 0;   // They are still announcing themselves in a new epoch.
  uint64_t handover_seconds = 0;   // What remains of the permit.
  uint16_t has_active_client = 0;  // A forced kReserve would fail.
  // A kReserve with kCountDisconnectedReaders would fail.
  uint16_t has_possible_reader = 0;
  // With is_holder_connected: the holder has been silent, and its probe is not overdue yet.
  uint16_t is_holder_unconfirmed = 0;
  // Another client may be connected with kMovedOwnerFlag, for a session that is no standby.
  uint16_t may_have_moved_owner = 0;
  VolumeId volume{};
  // See Attachment.
  uint64_t generation = 0;
  uint64_t reservation = 0;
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
