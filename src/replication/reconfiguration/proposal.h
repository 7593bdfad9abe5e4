#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "replication/replica_host.h"
#include "replication/volume_view.h"
#include "rpc/peer_messages.h"

namespace buddy {

// A granted configuration on its way from the proposer's promise to the commit. The replica creates
// it after ending its epoch, and drops it when a view or a refusal decides the outcome. Every
// message is repeated in a new session, so only a crash or a timeout abandons it.
class Proposal {
 public:
  enum class Step {
    kPreparing,
    kAwaitingSync,  // The proposer's log and promise, which are written during the prepare.

    kCommitting,
    kCandidateFailed,
    kCandidateHasLongerLog,
    // A fill or a repair has applied the tail through the keep_through of another configuration.
    kSuperseded,
  };

  Proposal(ReplicaHost& host, const proto::Grant& grant, const VolumeView& view,
           std::shared_ptr<PeerLink> link, bool is_restarted, uint32_t repeated_failure_count,
           bool has_candidate_failed);

  Epoch get_epoch() const { return Epoch{grant_.epoch()}; }
  uint64_t get_attempt() const { return grant_.attempt(); }
  Step get_step() const { return step_; }
  Duration get_age() const { return host_.get_runtime().get_time() - start_time_; }
  PeerLink& get_link() const { return *link_; }
  const std::shared_ptr<PeerLink>& get_shared_link() const { return link_; }
  uint64_t get_joined_session() const { return joined_session_; }

  // A request with this epoch shows that its route has overtaken the view of the commit. Moves it
  // into a queue and returns true, unless that view is overdue.
  bool try_hold_request(PendingRequest& request);
  bool is_view_overdue() const { return host_.get_runtime().get_time() >= view_deadline_; }
  std::vector<PendingRequest> take_requests() { return std::exchange(held_requests_, {}); }

  void handle_prepare_reply(const PrepareReply& reply);
  // Takes every step that is possible now.
  void advance();

 private:
  bool is_tail_moving() const;
  void send_prepare();
  void send_commit();

  ReplicaHost& host_;
  const proto::Grant grant_;
  const VolumeId volume_;
  const std::shared_ptr<PeerLink> link_;
  const bool is_restarted_;
  const bool has_complete_member_;
  const Health initial_candidate_health_;
  const bool was_link_lagging_;
  const bool
      has_candidate_failed_;  // The controller has offered it again, so it knows no better one.
  const Duration backoff_;    // Added to the deadline on a congested link.
  LinkWait link_wait_{*link_};
  UnreservedWindow::Flow unreserved_flow_{link_->get_unreserved_window()};
  Step step_ = Step::kPreparing;
  StorePosition promise_position_ = 0;
  StorePosition candidate_position_ = 0;
  Sequence start_sequence_ = 0;
  uint64_t joined_session_ = 0;
  // The link or control session in which the current step's message was sent.
  uint64_t sent_session_ = 0;
  // The last call of advance() at which the link was reachable.
  MonotonicTime reachable_time_{};
  const MonotonicTime start_time_ = host_.get_runtime().get_time();
  // When the prepare is abandoned, or the commit repeated.
  MonotonicTime deadline_;
  MonotonicTime view_deadline_ = MonotonicTime::max();
  std::vector<PendingRequest> held_requests_;
};

}  // namespace buddy
