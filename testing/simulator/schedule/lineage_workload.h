#pragma once

// Snapshots, clones, rollbacks, resizes and handovers on volumes of its own, which have random
// sizes. They overlap with each other and with the random requests of each ModelledVolume.

#include <map>
#include <set>

#include "simulator/schedule/modelled_volume.h"

namespace buddy {

class LineageWorkload {
 public:
  // Other workloads and operations must leave these volumes alone.
  static bool owns_volume(const Volume& volume) { return volume.name.starts_with("lineage-"); }

  explicit LineageWorkload(SimulatedCluster& cluster);

  // Creates the first volume. The cluster has no fault.
  Result<> start();
  // Waits for the requests, and detaches every volume. The cluster has no fault, and a budget.
  Result<> pause(const std::function<void()>& on_poll = {});
  void resume() { step_event_.start(0s); }
  // Pauses, waits until every clone is independent, and reads all volumes and snapshots. The
  // cluster has no fault, and a budget.
  Result<> finish();

 private:
  struct VolumeEntry {
    std::unique_ptr<ModelledVolume> model;
    // A close, a rollback or a deletion is unfinished.
    bool is_busy = false;
  };

  struct SnapshotEntry {
    std::string volume_name;
    // The volume's contents from the request until the control log has the snapshot.
    std::shared_ptr<ContentCandidates> candidates;
    // Null until the control log has the snapshot.
    std::unique_ptr<ModelledVolume> model;
    proto::SnapshotReference reference;
    // Its first read, which determines the content, or a close, a rollback or a deletion is
    // unfinished.
    bool is_busy = true;
  };

  Result<> wait_until(std::string_view subject, const std::function<bool()>& condition);
  void run_next_step();
  void run_volume_step(const std::string& name);
  void run_snapshot_step(const std::string& path);
  bool is_idle() const;
  // At least `size_bytes`.
  uint64_t generate_size(uint64_t size_bytes);
  const Volume& get_record(const std::string& name) const;
  // For a key of snapshots_. Null unless the control log has the snapshot.
  const proto::VolumeSnapshot* find_record(const std::string& path) const;
  void add_volume(const std::string& name, ContentModel content);

  void create_snapshot(const std::string& volume_name);
  void publish_snapshots();
  void check_changes(const SnapshotEntry& earlier, const SnapshotEntry& later);
  void delete_snapshot(const std::string& path);
  void clone_snapshot(const std::string& path);
  void roll_back_volume(const std::string& path);
  void submit_stale_rollback();
  void delete_volume(const std::string& name);
  // A deleted volume can return with a restore. As documented, the operator deletes it again.
  Result<> repeat_deletions();
  // Reads `model` as of `as_of` from each member's store, since clients reach only the primary.
  Result<> check_members(ModelledVolume& model, VolumeId id, Sequence as_of);

  SimulatedCluster& cluster_;
  Random& random_;
  LineageClient client_;
  // Its requests wait for service, which the deployment's administrator may have to restore.
  SimulatedAdministrator administrator_;
  std::map<std::string, VolumeEntry> volumes_;
  std::map<std::string, SnapshotEntry> snapshots_;      // By VOLUME@NAME.
  std::set<VolumeId, std::greater<>> deleted_volumes_;  // Clones precede their parents.
  // Its reservation has been used. It stands for another command's request that was delayed.
  std::optional<proto::AdminRequest> stale_rollback_;
  uint64_t name_count_ = 0;
  size_t unfinished_clone_count_ = 0;
  EventQueue::Event step_event_;
};

}  // namespace buddy
