#pragma once

#include <memory>

#include "replication/role/local_log.h"
#include "replication/volume_view.h"
#include "rpc/peer_messages.h"

namespace buddy {

// The primary's side of one epoch: appends each entry here and on the buddy in parallel, and
// commits through the lower of the two durable positions.
class PrimaryLog {
 public:
  // From the latest AppendReply.
  struct BuddyLoad {
    Duration round_trip{};
    ServerAdvice advice;
  };

  // The configuration is committed, so the tail is durable on both members. The buddy accepted the
  // prepare in the link session `joined_session`. `view` is the replica's, and follows the fills.
  PrimaryLog(ReplicaHost& host, VolumeId volume, const VolumeView& view,
             std::shared_ptr<PeerLink> link, uint64_t joined_session,
             std::function<void()> on_writable);

  VolumeId get_volume() const { return volume_; }
  Epoch get_epoch() const { return epoch_; }
  ClusterVersion get_cluster_version() const { return host_.get_cluster_version(); }
  PeerLink& get_link() const { return *link_; }
  const CopyState& get_copy() const { return log_.get_copy(); }
  const BuddyLoad& get_buddy_load() const { return buddy_load_; }

  // Once is_confirmed(result), the buddy was in this epoch at some time after this call, so no
  // later epoch had been committed at the time of the call. That depends on no clock.
  uint64_t request_confirmation() { return link_->request_echo(volume_); }
  bool is_confirmed(uint64_t number) const {
    return is_joined() && link_->get_echoed_number() >= number;
  }
  void start_polling() {
    if (runtime_.start_polling()) link_->request_polling();
  }
  // Aborts unless the entry at `sequence` is committed, and durable on both members of this epoch.
  void check_acknowledgement(Sequence sequence) const;

  // The entries above the watermark were all appended in this epoch, so no client has seen them.
  bool is_tail_unacknowledged() const { return get_copy().watermark >= inherited_sequence_; }
  bool is_buddy_full() const { return link_->get_condition() == proto::CONDITION_FULL_DISK; }
  // The buddy has no reservation, and its disk no spare space.
  bool is_buddy_limited() const {
    return blocks_writes(link_->get_space_shortage(), view_.is_reserved(link_->get_peer()));
  }
  // The same for this copy.
  bool is_primary_limited() const {
    return blocks_writes(host_.get_space_shortage(), view_.is_reserved(view_.primary));
  }
  // The write or zeroing that a full buddy has left unstored for kFullBuddyTimeout, or null. Every
  // later entry waits for it, so the epoch must end.
  const LogEntry* find_blocking_entry() const;
  // For kStalledBuddyTimeout, the buddy has lacked an entry and moved no block of any volume,
  // although it echoes pings in time and reports a healthy disk. No queue explains that.
  bool is_buddy_stalled() const;

  // If false, an acknowledgement or on_writable will follow, unless a member lacks space.
  bool can_append(EntryKind kind, uint64_t block_count);
  // Assigns the entry's sequence and returns it.
  Sequence append(LogEntry entry);

  void handle_join_reply(const JoinReply& reply);
  void handle_append_reply(const AppendReply& reply);
  void handle_store_progress();
  // Joins a new link session, and sends a watermark that no Append has carried.
  void poll();
  // See Replica::is_settled.
  bool is_settled() const { return get_copy().tail.empty() && !next_forward_time_; }

 private:
  bool is_joined() const { return joined_session_ != 0 && joined_session_ == link_->get_session(); }
  void update_stall_duration();
  void forward_view();
  void forward_unreplicated_view();
  void send_entry(const LogEntry& entry);
  void record_buddy_progress(Sequence durable_sequence);
  void commit_entries();
  void update_unreserved_flow();

  const ReplicaHost& host_;
  Runtime& runtime_;
  const VolumeId volume_;
  const VolumeView& view_;
  const Epoch epoch_;
  const std::shared_ptr<PeerLink> link_;
  LinkWait link_wait_{*link_};  // Active while the buddy lacks an entry.
  UnreservedWindow::Flow unreserved_flow_;
  LocalLog log_;
  uint64_t joined_session_;
  uint64_t join_request_session_;
  // The link session and the volume's size at the last ForwardedView that preceded an entry.
  std::pair<uint64_t, uint64_t> forwarded_state_;
  // Set while the lineage has an unreplicated change.
  std::optional<MonotonicTime> next_forward_time_;
  Sequence buddy_durable_sequence_;
  const Sequence inherited_sequence_ = get_copy().get_last_sequence();
  // When poll() last found that the buddy was not full, lacked nothing, or had progressed.
  MonotonicTime unblocked_time_ = runtime_.get_time();
  Sequence polled_buddy_sequence_ = 0;
  uint64_t polled_progress_count_ = 0;
  MonotonicTime poll_time_ = runtime_.get_time();
  Duration stall_duration_{};
  Sequence sent_watermark_;
  MonotonicTime last_send_time_{};
  BuddyLoad buddy_load_;
};

}  // namespace buddy
