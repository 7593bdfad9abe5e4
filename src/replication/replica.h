#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "replication/lineage/snapshot_list.h"
#include "replication/lineage/stored_lineage_reporter.h"
#include "replication/reconfiguration/grant_requester.h"
#include "replication/reconfiguration/holder_priority.h"
#include "replication/reconfiguration/proposal.h"
#include "replication/replica_scheduler.h"
#include "replication/role/buddy_log.h"
#include "replication/role/buddy_reader.h"
#include "replication/role/primary.h"
#include "replication/volume_view.h"

namespace buddy {

// One volume on one server. It is a primary, a buddy, a proposer, or has no role.
//
// - A role lasts until either member promises a higher epoch or leaves. Asking for a grant does not
//   end it, so a pair outlives a short fault while the control plane is down.
// - Roles are not durable. After a restart a member has no role and proposes a new configuration.
// - Decisions are level-triggered: poll() derives the next step from the view, the role and the
//   link, so a lost or repeated event changes only the timing.
// - Each event makes the replica active. It is then polled periodically, until it is settled.
class Replica {
 public:
  Replica(ReplicaHost& host, VolumeId volume, ReplicaScheduler& scheduler);

  const VolumeView& get_view() const { return view_; }
  bool is_member() const { return view_.has_member(disk_); }
  bool is_primary() const { return find_role<Primary>() != nullptr; }
  bool has_role() const { return !std::holds_alternative<std::monostate>(role_); }
  bool is_restarted() const { return is_restarted_; }
  // The other member could take over this server's role.
  bool has_healthy_partner() const {
    return partner_link_ && partner_link_->get_health() == Health::kHealthy;
  }
  // Nothing is lost by destroying it: there is no copy.
  bool is_disposable() const;
  // Directly after poll(): another one would do nothing before a request, a message, a permit, or a
  // change of the partner's link or of this disk's condition.
  bool is_settled() const;
  ReplicaScheduler::Entry& get_schedule() { return schedule_; }

  void handle_request(PendingRequest request);
  void handle_store_progress();
  void poll();
  // See Leave for `is_planned`.
  void end_role(bool is_planned = false);

  // From the controller.
  void handle_view(const proto::VolumeView& view);
  void handle_grant(const proto::Grant& grant);
  void handle_refusal(const proto::Refusal& refusal);
  void handle_directive(const proto::Directive& directive);

  // From a peer.
  void handle_prepare(std::shared_ptr<PeerLink> link, const Prepare& prepare,
                      AttachmentState attachment, std::vector<LogEntry> tail);
  void handle_forwarded_view(PeerLink& link, const proto::VolumeView& message);
  void handle_append(PeerLink& link, const Append& append, LogEntry entry);
  void handle_prepare_reply(PeerLink& link, const PrepareReply& reply, const Buffer& payload);
  void handle_message(PeerLink& link, const Join& join);
  void handle_message(PeerLink& link, const JoinReply& reply);
  void handle_message(PeerLink& link, const Leave& leave);

  void handle_message(PeerLink& link, const AppendReply& reply);
  void handle_message(PeerLink& link, const Watermark& watermark);
  void handle_message(PeerLink& link, const ForwardedViewReply& reply);

 private:
  // Whether the key of `request` has the right to it, by this member's newest attachments.
  bool is_permitted(const PendingRequest& request) const;
  void refuse_unpermitted_request(PendingRequest request);
  struct ReceivedPrepare {
    std::shared_ptr<PeerLink> link;
    Prepare header;
    AttachmentState attachment;
    SnapshotList snapshots;
    std::vector<LogEntry> tail;
  };

  // A client's last report on its path to the primary.
  struct HandoverRequest {
    Health health = Health::kHealthy;
    Duration age{};
    MonotonicTime expiry{};
    // Of the ping that tells whether only this client has lost the primary.
    uint64_t echo_number = 0;
    bool has_backlog = false;
  };

  struct ReceivedGrant {
    std::shared_ptr<PeerLink> link;
    proto::Grant message;
  };

  // Null unless the replica has that role.
  template <typename Role>
  Role* find_role() {
    return std::get_if<Role>(&role_);
  }
  template <typename Role>
  const Role* find_role() const {
    return std::get_if<Role>(&role_);
  }
  // The same, unless the role belongs to another link or epoch.
  template <typename Role>
  Role* find_role(const PeerLink& link, Epoch epoch);

  // Stores `message`, which decodes to `view`, unless the copy contradicts it.
  bool try_store_view(const proto::VolumeView& message, const VolumeView& view);
  Epoch get_promise() const;
  Epoch get_role_epoch() const;
  void record_role_epoch(Epoch epoch);

  // Needs nothing unless this is a member that could propose.
  void record_writer_evidence(const PendingRequest& request);
  PairReport make_report() const;
  // See HolderPriority::delay_report.
  MonotonicTime delay_report(const PairReport& report, Demand demand);
  // A client waits for this pair, or is about to repeat a refused request.
  bool has_waiting_client() const;
  void start_proposal(const ReceivedGrant& grant);
  void advance_proposal(Proposal& proposal);
  void refuse_held_requests(Proposal& proposal);
  void abandon_grant(Epoch epoch);

  void drop_tail_for_full_partner();
  void drop_tail_for_unreserved_candidate(PeerLink& link);
  // Requires is_tail_unacknowledged_, and no role.
  void drop_unacknowledged_tail();
  void try_accept_prepare();
  void schedule_poll(MonotonicTime time);

  ReplicaHost& host_;
  const VolumeId volume_;
  const DiskId disk_;
  VolumeView view_;
  std::shared_ptr<PeerLink> partner_link_;  // To the other member in view_.
  std::unique_ptr<StoredLineageReporter> lineage_reporter_;
  // Of the last forwarded view that was stored. No delayed view of a controller replaces that.
  VolumeView::Version forwarded_version_;

  std::variant<std::monostate, Primary, BuddyLog, Proposal> role_;
  std::unique_ptr<BuddyReader> buddy_reader_;  // From a BuddyLog's first read until its end.

  ReplicaScheduler::Entry schedule_;
  GrantRequester requester_;
  HolderPriority holder_priority_;
  std::unique_ptr<ReceivedGrant> waiting_grant_;      // For the first echo of the candidate.
  std::unique_ptr<ReceivedPrepare> waiting_prepare_;  // For space in the store.
  std::unique_ptr<Timer> poll_timer_;

  // Until this process has been in a committed configuration, its disk may have been rolled back
  // without a trace.
  bool is_restarted_ = true;
  // While is_restarted_: the latest epochs that this process has promised. It may learn of a commit
  // only after further promises.
  std::vector<Epoch> unconfirmed_epochs_;
  Epoch last_role_epoch_{};
  // The other member has refused this one's log, and has not been refused since.
  bool is_log_refused_ = false;
  // A request has shown that the truncation at this process's start lost no acknowledged entry.
  bool has_writer_evidence_ = false;
  // This process appended the whole tail in its last role, as the primary, and committed none.
  bool is_tail_unacknowledged_ = false;
  MonotonicTime directive_expiry_{};
  MonotonicTime refused_request_expiry_{};
  // Until then, the other member's planned proposal explains the end of the epoch.
  MonotonicTime planned_leave_expiry_{};
  HandoverRequest handover_;
};

}  // namespace buddy
