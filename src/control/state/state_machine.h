#pragma once

// Applies log records to a ClusterState. The result depends on the records alone, so every
// controller computes the same state. The leader checks the protocol's rules before it appends.

#include <functional>
#include <vector>

#include "common/result.h"
#include "control/control_log.pb.h"
#include "control/state/cluster_state.h"

namespace buddy {

inline constexpr uint32_t kLogFormatVersion = 1;

// See ServerRecord::physical_host.
std::string get_physical_host(const proto::ServerDescription& description);
// The position of the last applied record.
proto::LogPosition get_log_position(const ClusterState& state);
// Whether `position` is part of the history that led to `state`.
bool contains_position(const ClusterState& state, const proto::LogPosition& position);

struct StateChanges {
  struct ChangedVolume {
    VolumeId id{};
    // A replaced member, or every disk that held a deleted volume.
    boost::container::small_vector<DiskId, 2> former_disks;
    bool is_route_changed = false;
    // A commit has added a buddy that held no copy.
    bool is_buddy_empty = false;
  };

  std::vector<ChangedVolume> volumes;
  std::vector<DiskId> disks;
  std::vector<DiskId> readdressed_disks;
  // Those that a volume has lost or whose former clients have changed, and the tentative ones that
  // a volume has gained.
  std::vector<std::string> changed_names;
  bool are_settings_changed = false;
  bool are_keys_changed = false;
};

class StateMachine {
 public:
  // A record that raises the cluster version above `newest_version` fails with kFailedPrecondition.
  explicit StateMachine(ClusterVersion newest_version) : newest_version_(newest_version) {}
  StateMachine() = default;

  const ClusterState& get_state() const { return state_; }

  // Applies the record that follows the state's log_index. After an error the state is unusable.
  Result<StateChanges> apply_record(const proto::LogRecord& record);
  // Applies one record of a snapshot.
  Result<> apply_snapshot_record(const proto::LogRecord& record);

  // Whether the last record has ended between the fragments of an entry. No snapshot may begin
  // then.
  bool has_partial_entry() const { return !partial_entry_.empty(); }
  // The last record that has an entry of kVersion8 in an earlier cluster version, or 0. Only an
  // entry that exceeds a record causes one, and the previous release needs a snapshot to pass it.
  uint64_t get_incompatible_index() const { return incompatible_index_; }

  // `observer`, which may be empty, runs before any existing volume is modified.
  void set_volume_observer(std::function<void(const Volume&)> observer) {
    volume_observer_ = std::move(observer);
  }

 private:
  Result<> apply_entries(const proto::LogRecord& record);
  Result<> apply_entry(const proto::LogEntry& entry);
  Result<> add_fragment(const proto::EntryFragment& fragment);
  void record_version8_entry();
  Result<> apply_commits(const proto::CommitBatch& batch);
  Result<> apply_copy_change(proto::LogEntry::ChangeCase kind, const proto::CopyChange& change);
  Result<> put_volume(const proto::VolumeEntry& entry);
  void commit_configuration(Volume& volume, Epoch epoch, Disk& primary, Disk& buddy,
                            Sequence start_sequence);
  void change_volume(const proto::VolumeChange& change);
  void delete_volume(VolumeId id);
  // Also updates the reservations and ClusterState::clones.
  void set_lineage(Volume& volume, const proto::Lineage& lineage);
  void put_disk(const proto::DiskEntry& entry);
  void lose_disk(DiskId id);
  void restore_lost_disk(Disk& disk);
  Result<> put_damage(const proto::DamageEntry& entry);
  Result<> set_watermark_limit(const proto::WatermarkLimitEntry& entry);
  Result<> raise_cluster_version(ClusterVersion version);
  void set_server_mode(const proto::ServerModeEntry& entry);
  void put_cluster(const proto::ClusterEntry& entry);
  void restore_cluster(const proto::ClusterEntry& entry);
  void repeat_restore(const proto::ClusterEntry& entry);
  void put_former_clients(const proto::FormerClientsEntry& entry);
  void confirm_names(const proto::NameConfirmation& confirmation);
  void put_history(const proto::HistoryEntry& entry);
  void clear_divergence(VolumeId id);
  void store_limit(Disk& disk, VolumeId volume, std::optional<Sequence> limit);
  void clear_cluster();

  // Returns the volume, or null, after notifying the observer and listing it in changes_.
  Volume* begin_change(VolumeId id, bool is_route_changed);
  Disk* find_disk(uint32_t index);
  Copy& get_or_add_copy(Volume& volume, Disk& disk);
  void reserve_copy(const Volume& volume, Copy& copy, Disk& disk);
  void add_coverage(Volume& volume, Disk& disk, const SequenceRanges& ranges);
  void put_copy(Volume& volume, const Copy& copy);
  void erase_copy(Volume& volume, DiskId disk);
  void add_lost_copy(Volume& volume, const Copy& copy);
  void erase_lost_copy(Volume& volume, DiskId disk);
  void erase_unneeded_lost_copies(Volume& volume);
  void set_primary(Volume& volume, DiskId primary);

  ClusterVersion newest_version_ = kTestVersion;
  ClusterState state_;
  StateChanges changes_;
  std::string partial_entry_;
  uint64_t incompatible_index_ = 0;
  std::function<void(const Volume&)> volume_observer_;
};

}  // namespace buddy
