#pragma once

// Decides who may use a volume. Only the primary calls these functions, with the table at the end
// of its log, and it answers only once the table that the answer rests on is committed.
// models/ownership.pml checks the same rules, and docs/attachments.md numbers them.
//
// A client may write only if no other client, except its migration's source, has written since it
// opened the volume.

#include <functional>

#include "attachment/attachment_table.h"
#include "attachment/reader_records.h"
#include "common/identifiers.h"
#include "common/units.h"
#include "common/version.h"

namespace buddy {

enum class Liveness { kAlive, kUnknown, kAbsent };

// Is called only for a client that uses the library. No safety depends on the answer.
using LivenessProbe = std::function<Liveness(ClientId)>;

struct ChangeContext {
  ClientId client{};  // The sender.
  LivenessProbe probe_client;
  // Tokens are secrets, so this must be unpredictable.
  std::function<uint64_t()> generate_random;
  ClusterVersion cluster_version = kReleaseVersions.max;
  WallTime wall_time;
  SnapshotDeletionCheck is_snapshot_deleted;
};

struct ChangeDecision {
  enum class Action {
    // Nothing changes. Send `result`, which may be a refusal.
    kReply,
    // Commit `table`, and then send `result`.
    kCommit,
    // Send `result`. The client repeats the change with the version of result.table().
    kRepeatWithVersion,
    // The client repeats the change later, because a library client may or may not be alive.
    kWaitForLiveness,
  };

  Action action = Action::kReply;
  proto::AttachmentTable table;
  proto::AttachmentResult result;
};

// `change` is a client's input, without unknown fields.
ChangeDecision decide_change(const proto::AttachmentTable& table,
                             const proto::AttachmentChange& change, const ChangeContext& context);

enum class AccessDecision {
  kAllowed,
  // Append the table of admit_first_write, and then the write.
  kNeedsPromotion,
  // The write fails, and the client may continue to read.
  kReadOnly,
  // Every request with this access fails, now and later.
  kFenced,
};

// A write is checked when it enters the log, and a read both before and after it runs. `client` is
// the sender: a volume that has lost entries through a false vouch reuses their generations.
AccessDecision check_read(const proto::AttachmentTable& table, ClientId client,
                          VolumeAccess access);
AccessDecision check_write(const proto::AttachmentTable& table, ClientId client,
                           VolumeAccess access);

// Whether check_write can allow a write of this generation, now or with a later table.
bool may_ever_write(const proto::Attachment& attachment);

// Whether every write that follows `table` in the log, until the next table, has this access.
bool is_only_writer(const proto::AttachmentTable& table, ClientId client, VolumeAccess access);

// Requires kNeedsPromotion. With the result, the write is kAllowed.
proto::AttachmentTable admit_first_write(proto::AttachmentTable table, VolumeAccess access);

// For a permit whose handover_timeout_seconds have passed.
proto::AttachmentTable expire_handover(proto::AttachmentTable table);

// For `volume resize --reconnect`.
proto::AttachmentTable set_reconnect_size(proto::AttachmentTable table, uint64_t size_bytes);

// Whether a deletion or a rollback may proceed without force. Fails with kAttachedElsewhere, or
// with kUnavailable while a library client may or may not be alive. The message starts with "is
// attached as", so the caller puts the volume before it.
Result<> check_unattached(const proto::AttachmentTable& table, const LivenessProbe& probe_client);

// For the entry that begins a rollback. It detaches all, and fences the readers without
// attachments.
proto::AttachmentTable begin_rollback(proto::AttachmentTable table);

// B10: the encoded table with which the next volume of the name starts, if the volume of `table` is
// deleted. It is empty unless a client without a token may return.
std::string make_inherited_table(proto::AttachmentTable table);
// The same, if the deleted volume's table is unknown.
std::string make_locked_table();
// Whether `encoded`, which a client has sent, can be a result of make_inherited_table.
bool is_inherited_table(const std::string& encoded);
// Refuses every client that either inherited table refuses. One of them may be empty.
std::string merge_inherited_tables(const std::string& first, const std::string& second);

}  // namespace buddy
