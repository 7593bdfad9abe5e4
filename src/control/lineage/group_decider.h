#pragma once

// Commits or deletes the snapshots of a group (see admin/snapshot_group.h). The command normally
// does that. If a snapshot is overdue, it follows the deciding one, which may be in another cell:
//
//   the deciding snapshot is   the overdue one
//   published                  is committed
//   absent                     is deleted
//   pending, or unknown        waits, but the deciding one itself is deleted

#include <map>
#include <memory>

#include "control/leader_context.h"
#include "rpc/admin.pb.h"
#include "rpc/controller_connection.h"

namespace buddy {

Result<> validate_membership(const Volume& volume, const proto::GroupMembership& group);
Result<const proto::VolumeSnapshot*> find_group_snapshot(const Volume& volume, uint64_t group_id);

// As for queue_lineage. Repeating a decision changes nothing.
Result<> decide_snapshot(LeaderContext& context, const Volume& volume,
                         const proto::DecideSnapshot& request, proto::LogEntry entry);

class GroupDecider {
 public:
  explicit GroupDecider(LeaderContext& context) : context_(context) {}

  // For each report of an overdue snapshot. Decides the oldest one up to that whose outcome is
  // known, because later groups may wait for it. `volume` has no change in the log queue.
  void resolve_snapshot(const Volume& volume, uint64_t last_group_id);

 private:
  enum class Outcome { kUnknown, kCommitted, kCancelled };

  // Asks the leader of the deciding volume's cell.
  struct Inquiry {
    MonotonicTime expiry;
    Outcome outcome = Outcome::kUnknown;
    std::unique_ptr<ControllerConnection> connection;
  };

  static Outcome derive_outcome(const proto::AdminReply& reply, uint64_t group_id);
  Outcome find_outcome(const Volume& volume, const proto::GroupMembership& group);
  Outcome ask_other_cell(const proto::GroupMembership& group);
  void erase_expired_inquiries();

  LeaderContext& context_;
  std::map<uint64_t, Inquiry> inquiries_;  // By group.
  std::unique_ptr<Timer> timer_ =
      context_.runtime.create_timer([this] { erase_expired_inquiries(); });
};

}  // namespace buddy
