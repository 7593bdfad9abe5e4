#pragma once

// Remembers the damaged blocks of one store until each is repaired or overwritten, retries their
// repair, and reports them to the controller.
//
// The controller keeps a copy for as long as a damaged one may need it. So damage is stored before
// any later mutation, and is reported as gone only when its repair is durable.

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/lifetime.h"
#include "replication/repair/block_repairer.h"
#include "replication/role/read_queue.h"

namespace buddy {

class DamageTracker {
 public:
  // Nothing changes the store before the first call of record_damage or check_damage_if_due.
  explicit DamageTracker(ReplicaHost& host);

  void record_damage(VolumeId volume, const std::vector<DamagedBlock>& blocks);
  // Replaces record_damage until a controller has accepted the store, and leaves the store
  // unchanged. `blocks` is not empty. Returns false if all of them were known.
  bool add_damage(VolumeId volume, const std::vector<DamagedBlock>& blocks);
  // The copy has been released.
  void forget_copy(VolumeId volume);
  // Call every kHeartbeatInterval, once a controller has accepted the store.
  void check_damage_if_due();
  // Adds the report to a batch that is about to leave, unless its session has received it.
  void add_report(proto::ServerMessage& batch);
  uint64_t count_damaged_blocks() const;

  void set_source_wait(Duration wait) { source_wait_ = wait; }
  // Whether `source` has been unreachable for less than the source wait. The time counts from when
  // this process found both the damage in `volume` and the absence.
  bool is_source_awaited(VolumeId volume, DiskId source) const;

 private:
  struct Damage {
    // Returns false if all of them were known.
    bool add_blocks(const std::vector<DamagedBlock>& damaged);
    // `extents` has every kept version of the block.
    void add_visible_block(const DamagedBlock& damaged, const std::vector<Extent>& extents,
                           std::vector<Sequence> snapshots);

    // As in copy_record.h. May include intact blocks.
    SequenceRanges blocks;
    uint64_t block_count = 0;
    Sequence highest_version = 0;
    // See proto::CopyDamage.
    std::set<DiskId> exhausted_sources;
    std::map<Sequence, proto::VisibleDamage> visible_damage;
  };

  struct DamagedCopy {
    Damage damage;
    // Holding the links keeps their reachability up to date.
    std::vector<std::shared_ptr<PeerLink>> source_links;
    std::vector<DiskId> reachable_sources;
    // Of the other sources: when each was first found unreachable.
    std::map<DiskId, MonotonicTime> absence_times;
    MonotonicTime check_time{};
    Duration check_interval{};
  };

  // One pass over a copy's damaged blocks, which reads them and tries to repair them.
  struct Check {
    Check(DiskScheduler& scheduler, VolumeId checked_volume)
        : volume(checked_volume), reads(scheduler, volume, DiskScheduler::Class::kBackground) {}

    VolumeId volume;
    ReadQueue reads;
    std::vector<DiskId> sources;
    SequenceRanges unchecked_blocks;
    // The blocks and versions that were reported during the check, until it has tried to repair
    // them. Its own scans report too.
    std::set<std::pair<uint64_t, Sequence>> reported_blocks;
    Damage remaining;
    // Set once every block is checked: the store position that includes the repairs.
    std::optional<StorePosition> end_position;
    Lifetime lifetime;
  };

  void store_damage(VolumeId volume, const Damage& damage);
  void update_sources(VolumeId volume, DamagedCopy& copy);
  void start_due_check();
  void advance_check();
  void handle_scan(const ScanResult& result);
  void finish_check();

  ReplicaHost& host_;
  std::map<VolumeId, DamagedCopy> copies_;
  std::unique_ptr<Check> check_;
  std::unique_ptr<Timer> check_timer_;
  Duration source_wait_ = Duration::max();
  bool has_stored_early_damage_ = false;
  uint64_t reported_session_ = 0;
  std::string reported_bytes_;
};

// The blocks that are damaged once `entry` is applied.
std::vector<DamagedBlock> list_damaged_blocks(const LogEntry& entry);

}  // namespace buddy
