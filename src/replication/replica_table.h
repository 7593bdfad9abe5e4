#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/indexed_map.h"
#include "replication/replica.h"

namespace buddy {

// All replicas of one disk. Routes messages and store notifications to them.
class ReplicaTable {
 public:
  explicit ReplicaTable(ReplicaHost& host) : host_(host), scheduler_(host) {}

  const std::map<VolumeId, Replica>& get_replicas() const { return replicas_.get_entries(); }

  void handle_request(PendingRequest request);
  // Returns false if the frame is malformed.
  bool handle_peer_frame(const std::shared_ptr<PeerLink>& link, Frame& frame);
  // Handles the views, grants, refusals and directives, and the requests to probe candidates.
  void handle_controller_message(const proto::ControllerMessage& message);
  // Returns whether the copy was deleted. A delayed release is refused.
  bool release_copy(VolumeId volume, Epoch number);
  // Call it before a prepare or a fill. Deletes a copy from before `restore_point`, whose blocks
  // may have higher versions than the restored volume's. Returns false, and keeps the copy, if the
  // controller must first record it as diverged.
  [[nodiscard]] bool clear_unrecorded_copy(VolumeId volume, const RestorePoint& restore_point);
  void handle_store_progress();
  // Something that the replica waits for has happened in the store or on a link.
  void notify_replica(VolumeId volume);
  void poll_replica(VolumeId volume);
  ReplicaScheduler& get_scheduler() { return scheduler_; }
  const ReplicaScheduler& get_scheduler() const { return scheduler_; }
  void activate_all_replicas();
  // Call it every kHeartbeatInterval. A merge or a fill changes a copy's snapshots without an
  // event, so this activates the next few replicas that have a lineage.
  void activate_next_lineages();
  // Polls one slice of the active replicas. See VolumeSweep::SliceVisitor.
  std::optional<VolumeId> poll_slice(VolumeId first);

  void notify_when_durable(VolumeId volume);
  void notify_when_writable(VolumeId volume);

 private:
  Replica& get_replica(VolumeId volume);

  template <typename Message>
  bool deliver_message(PeerLink& link, const Frame& frame);

  ReplicaHost& host_;
  ReplicaScheduler scheduler_;
  IndexedMap<VolumeId, Replica> replicas_;
  VolumeId next_lineage_volume_{};
  std::vector<std::shared_ptr<PeerLink>> probed_links_;
  MonotonicTime probe_end_time_{};
  std::deque<std::pair<StorePosition, VolumeId>> durability_waiters_;
  // The prepares that wait for store capacity, in arrival order.
  std::deque<VolumeId> capacity_waiters_;
  std::set<VolumeId> capacity_waiter_set_;
};

}  // namespace buddy
