#pragma once

// Snapshots, clones and rollbacks on volumes of its own, through the production client. Every read
// is compared with a model.
//
// It sends one request at a time and waits for it without limit, so each volume has one known
// content. Only the creation of a snapshot overlaps with writes: that snapshot must equal one of
// the contents between its request and its reply, with any blocks of the one write in flight.

#include <map>
#include <set>

#include "checkers/content_model.h"
#include "client/snapshot_client.h"
#include "simulator/simulated_cluster.h"

namespace buddy {

class LineageWorkload {
 public:
  static constexpr uint64_t kBlockCount = 40;

  // Other workloads and operations must leave these volumes alone.
  static bool owns_volume(const Volume& volume) { return volume.name.starts_with("lineage-"); }

  explicit LineageWorkload(SimulatedCluster& cluster);

  // Creates the first volume. The cluster has no fault.
  Result<> start();
  // Stops, waits until every clone is independent, and reads all volumes and snapshots. The cluster
  // has no fault, and a budget.
  Result<> finish();

 private:
  struct VolumeModel {
    ContentModel content{kBlockCount};
    // For each block, the value of change_count_ when it was last written.
    std::vector<uint64_t> change_numbers = std::vector<uint64_t>(kBlockCount);
    std::shared_ptr<AttachedVolume> handle;
  };

  struct SnapshotModel {
    std::string volume_name;
    // What it may hold. Its first read leaves one.
    std::vector<ContentModel> candidates;
    // change_count_ before its request, and VolumeModel::change_numbers after its reply.
    uint64_t first_change_number = 0;
    std::vector<uint64_t> change_numbers;
    bool is_pending = true;
  };

  using Continuation = std::function<void()>;

  void run_next_step();
  void finish_step();
  void record_failure(std::string_view subject, const Error& error);
  // Repeats `operation` after an error that a fault explains, and records any other as a violation.
  template <typename Value>
  void retry_operation(const std::string& subject,
                       const std::function<void(AttachedVolume::Callback<Value>)>& operation,
                       const std::function<void(Result<Value>&)>& on_success);
  void attach_volume(const std::string& name, const Continuation& continuation);
  void detach_volume(const std::string& name, const Continuation& continuation);
  // Empty if there is none whose content is known.
  std::string select_known_snapshot();
  void publish_snapshots();

  void write_volume(const std::string& name);
  void record_change(const std::string& name, WriteId write, uint64_t first_sector,
                     uint64_t sector_count);
  void read_volume(const std::string& name);
  void check_block_status(const std::string& subject, const std::shared_ptr<AttachedVolume>& handle,
                          const ContentModel& content);
  void create_snapshot(const std::string& volume_name);
  void open_snapshot(const std::string& path,
                     const std::function<void(const std::shared_ptr<OpenSnapshot>&)>& on_opened);
  void read_snapshot(const std::string& path);
  // Reads the snapshot from the store of each member, since clients reach only the primary.
  Result<> check_members(const std::string& path);
  void check_changes(const std::string& earlier_path, const std::string& later_path);
  void delete_snapshot(const std::string& path);
  void clone_snapshot(const std::string& path);
  void roll_back_volume(const std::string& path);
  void delete_clone(const std::string& name);

  SimulatedCluster& cluster_;
  Random& random_;
  SimulatedHost& host_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<SnapshotClient> snapshot_client_;
  // Its requests wait for service, which the deployment's administrator may have to restore.
  SimulatedAdministrator administrator_;
  std::map<std::string, VolumeModel> volumes_;
  std::map<std::string, SnapshotModel> snapshots_;  // By VOLUME@NAME.
  std::shared_ptr<OpenSnapshot> snapshot_handle_;
  uint64_t name_count_ = 0;
  uint64_t change_count_ = 0;
  bool is_busy_ = false;
  bool is_stopped_ = false;
  Continuation retry_;
  EventQueue::Event retry_event_;
  EventQueue::Event step_event_;
};

}  // namespace buddy
