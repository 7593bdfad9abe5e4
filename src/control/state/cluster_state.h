#pragma once

// The controller's durable state: the result of applying a prefix of the control log. It never
// holds a change that is not durable, and only StateMachine modifies it.

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>
#include <boost/container/small_vector.hpp>

#include "common/identifiers.h"
#include "common/seeded_bug.h"
#include "common/sequence_ranges.h"
#include "common/version.h"
#include "control/control_log.pb.h"
#include "control/state/cell_directory.h"
#include "control/state/indexed_map.h"
#include "rpc/admin.pb.h"
#include "rpc/key_table.h"

namespace buddy {

// One disk's copy of a volume.
struct Copy {
  DiskId disk{};
  // A member's ends at kMaxSequence. Empty for a pre-copy target before its first fill.
  SequenceRanges coverage;
  // For a former member, the start_sequence of the configuration that replaced it. Otherwise 0.
  Sequence keep_through = 0;
  // Volume::get_reserved_bytes() counts in Disk::reserved_bytes. True for the first members, and
  // once the planner has reserved the space; false for a buddy that joined empty.
  bool is_reserved = false;
  // Only in a volume from decode_volume. Putting that volume moves it to Disk::watermark_limits.
  std::optional<Sequence> restored_watermark_limit;
  // The start_sequence at which a pre-copy's gap ended before a new configuration extended it, or
  // 0. The target resumes only an equal range, so fills end here until `coverage` contains it.
  Sequence precopy_through = 0;

  bool has_unfinished_precopy() const {
    return precopy_through != 0 && !coverage.contains(precopy_through);
  }
};

struct Volume {
  VolumeId id{};
  // 0 until the planned pair has committed its first configuration.
  Epoch epoch{};
  // A member's disk may be lost, and then has no entry in `copies`.
  DiskId primary{};
  DiskId buddy{};
  Sequence start_sequence = 0;
  uint64_t size_bytes = 0;
  // Members and non-members, oldest first.
  boost::container::small_vector<Copy, 3> copies;
  // The copies on lost disks. They count for nothing unless their disk returns, and are erased once
  // both members are complete and undamaged.
  std::vector<Copy> lost_copies;

  std::string name;
  std::string preferred_zone;
  std::vector<std::string> labels;
  std::string source_snapshot_id;  // Of a clone, also after it has copied its parent.
  uint64_t max_operations_per_second = 0;
  uint64_t max_bytes_per_second = 0;
  uint64_t creation_request_id = 0;
  // Restored from a backup, and the servers' reports have not yet confirmed the configuration. The
  // volume gets no grant, fill or release.
  bool is_unconfirmed = false;
  // The epoch that the last restore has confirmed, or 0.
  Epoch confirmed_epoch{};
  // The copy that a requested move replaces, until it is erased. Otherwise 0.
  DiskId leaving_disk{};
  // Null if the volume never had a snapshot or a parent.
  std::shared_ptr<const proto::Lineage> lineage;

  const proto::Lineage& get_lineage() const {
    return lineage ? *lineage : proto::Lineage::default_instance();
  }
  // The space that a whole copy needs.
  uint64_t get_reserved_bytes() const {
    return size_bytes + (lineage ? lineage->snapshot_bytes() : 0);
  }
  bool has_started() const { return epoch != Epoch{}; }
  bool is_member(DiskId disk) const { return disk == primary || disk == buddy; }
  DiskId get_other_member(DiskId member) const { return member == primary ? buddy : primary; }

  const Copy* find_copy(DiskId disk) const {
    const auto copy = std::ranges::find(copies, disk, &Copy::disk);
    return copy == copies.end() ? nullptr : &*copy;
  }

  bool is_complete(DiskId disk) const {
    const Copy* copy = find_copy(disk);
    return copy != nullptr && copy->coverage.is_complete();
  }

  bool lacks_second_copy() const { return !is_complete(primary) || !is_complete(buddy); }

  bool has_only_complete_members() const {
    return copies.size() == 2 && lost_copies.empty() && is_complete(primary) && is_complete(buddy);
  }
};

// The unit of administration, budgets and placement separation. Entries are never erased.
struct ServerRecord {
  std::string name;
  std::string zone;
  std::string rack;
  // The machine, in lower case. Its servers fail together. See are_independent.
  std::string physical_host;
  // That its last registered process supports.
  ClusterVersion newest_cluster_version = 0;
  proto::ServerMode mode = proto::MODE_ACTIVE;
  // In MODE_REMOVED: the server was absent at its removal, so a new disk may take over the name.
  bool is_replaceable = false;
  // In MODE_REMOVED: the term of the last removal, or 0 if an earlier release has recorded it.
  uint64_t removal_term = 0;
  // Without lost ones.
  std::vector<DiskId> disks;

  // Dense indexes from 0, valid in this ClusterState only. A rack is a (zone, rack) pair.
  uint32_t index = 0;
  uint32_t zone_index = 0;
  uint32_t rack_index = 0;
  uint32_t host_index = 0;
};

// One event loop of a server. Entries are never erased, so that a lost disk is recognized.
struct Disk {
  DiskId id{};
  // Dense from 0, in order of registration. Log records name disks by it.
  uint32_t index = 0;
  const ServerRecord* server = nullptr;
  uint32_t loop_index = 0;
  std::string address;
  std::string fill_address;
  std::string mount_point;
  uint64_t capacity_bytes = 0;
  // The process that was last accepted, and the highest durable store position recorded.
  uint64_t incarnation = 0;
  uint64_t position = 0;
  // Drawn from the epoch counter when that process was accepted. Lower epochs predate it.
  Epoch start_epoch{};
  // The store as that process found it: its position, and the last process that had changed it.
  uint64_t start_position = 0;
  uint64_t previous_incarnation = 0;
  // An operator has stated that this process started with a current store.
  bool is_vouched = false;
  // Those with CopyState::is_truncated when that process registered, and an epoch drawn then.
  std::set<VolumeId> truncated_volumes;
  Epoch truncation_epoch{};
  // The term in which it joined an unconfirmed restore with a new or former store, or 0. Its
  // server may have another store that is only not mounted.
  uint64_t empty_start_term = 0;
  // The store's position when it first registered after a restore, and that restore's
  // ClusterState::restored_term, or 0.
  uint64_t restored_position = 0;
  uint64_t restored_term = 0;
  bool is_lost = false;
  // It has never registered, and is recorded as lost only because a volume names it as a member.
  // The server and the addresses are those of the other member.
  bool is_placeholder = false;
  // May also name copies that have no record.
  proto::DamageReport damage;
  // The copies here that may not be used, with the highest watermark that agrees with the volume's
  // log. See CopyVerifier.
  std::map<VolumeId, Sequence> watermark_limits;
  // Those of ClusterState::volumes_with_saved_tail whose file is beside this disk's store. It may
  // also name deleted volumes.
  std::set<VolumeId> saved_tail_volumes;

  // Derived from the volumes.
  absl::btree_set<VolumeId> volumes;  // Those with a copy here.
  uint64_t reserved_bytes = 0;
  uint64_t snapshot_bytes = 0;  // The part of reserved_bytes that is for snapshots.
  uint64_t primary_count = 0;
  absl::btree_set<VolumeId> lost_volumes;  // Those with a lost copy here.

  // Such a copy may lack acknowledged writes although the disk is no old copy.
  bool is_truncated(const Volume& volume) const {
    return volume.epoch < truncation_epoch && truncated_volumes.contains(volume.id);
  }

  // Whether this member and `partner` may both lack an acknowledged write. Their volume gets no
  // configuration until a forced vouch, or the evidence of its writer.
  bool may_share_loss(const Disk& partner, const Volume& volume) const {
    return volume.has_started() && is_truncated(volume) && partner.is_truncated(volume);
  }

  bool is_vouched_for(const Volume& volume) const { return is_vouched && !is_truncated(volume); }

  bool is_unverified(const Volume& volume) const {
    return watermark_limits.contains(volume.id) && !volume.is_member(id);
  }

  // Such a copy has no record, and the watermark limit 0.
  bool has_diverged_copy(VolumeId volume) const {
    const auto limit = watermark_limits.find(volume);
    return limit != watermark_limits.end() && limit->second == 0 && !volumes.contains(volume);
  }

  const proto::CopyDamage* find_damage(VolumeId volume) const {
    const auto copy =
        std::ranges::find(damage.copies(), to_integer(volume), &proto::CopyDamage::volume);
    return copy == damage.copies().end() ? nullptr : &*copy;
  }
};

// Whether copies on these disks count as two. Every choice of a member requires it, so a pair lacks
// it only if its hosts were unknown or have changed, and the planner then moves one copy.
inline bool are_independent(const Disk& first, const Disk& second) {
  return first.server->host_index != second.server->host_index;
}

struct TermRecord {
  // Random, to tell apart forked histories that reuse a term.
  uint64_t nonce = 0;
  uint64_t first_index = 0;
};

struct ClusterState {
  // 0 until the first leader has created the cluster.
  uint64_t cluster_id = 0;
  ClusterVersion cluster_version = 0;
  std::set<DiskId> test_report_disks;  // See kTestVersion.
  // The last applied record, and the leader that wrote it.
  uint64_t log_index = 0;
  uint64_t term = 0;
  std::string leader_name;
  std::map<uint64_t, TermRecord> recent_terms;
  // Positions in terms through this one belong to the history before a restore.
  uint64_t restored_term = 0;
  // Random, because two restores that know nothing of each other have the same restored_term. It is
  // 0 without a restore, and for one before kVersion8.
  uint64_t restore_id = 0;
  // The volume identifiers that the history before a restore may have assigned after its backup.
  SequenceRanges unrecorded_volume_ids;
  // A server that the backup lacks, or that has not reported, may hold a later configuration or a
  // clone. Only an operator can rule that out.
  bool is_restore_unconfirmed = false;
  // Meanwhile, the identifiers of the volumes whose names an operator has confirmed.
  SequenceRanges confirmed_name_ids;
  // The volumes from before a restore whose names another cell may have taken. See NameClaims.
  SequenceRanges tentative_name_ids;
  // The root cell's cluster_id, or 0 until that cell has accepted this one, and after its removal.
  uint64_t root_cluster_id = 0;
  CellDirectory directory;
  // The part of the zone budget that this cell may lease.
  uint32_t zone_share = kWholeShare;

  proto::ClusterSettings settings;  // Every field is present.
  uint64_t replay_bytes = 0;
  uint64_t full_copy_bytes = 0;
  uint64_t repaired_block_count = 0;

  IndexedMap<VolumeId, Volume> volumes;
  std::map<std::string, VolumeId, std::less<>> volume_ids;
  VolumeId last_volume_id{};
  // By the name of a deleted volume whose clients may return: the Lineage.inherited_table of the
  // next volume with that name.
  std::map<std::string, std::string, std::less<>> former_clients;
  // Derived: each parent with the clones that still read from it.
  std::set<std::pair<VolumeId, VolumeId>> clones;
  // Derived: the entries of every Disk::watermark_limits.
  std::set<std::pair<VolumeId, DiskId>> limited_copies;
  // Those that have lost committed writes to an old disk, until an operator confirms that.
  std::set<VolumeId> diverged_volumes;
  // Those that continued without tail entries that were acknowledged only if a vouch was false.
  std::set<VolumeId> volumes_with_saved_tail;

  IndexedMap<DiskId, Disk> disks;
  std::vector<const Disk*> disks_by_index;
  std::map<std::string, ServerRecord, std::less<>> servers;
  // By zone_index and rack_index. A rack's name is "zone/rack".
  std::vector<std::string> zone_names;
  std::vector<std::string> rack_names;
  // Each ServerRecord::physical_host that has ever been recorded, with its host_index.
  std::map<std::string, uint32_t> host_indexes;

  // By source and target: upper bounds on the rate leases of this and every earlier leader.
  std::map<std::pair<DiskId, DiskId>, proto::RateCeilingEntry> rate_ceilings;
  // A lower bound on how long the leaders have awaited each disk since the last mass outage.
  std::map<DiskId, uint64_t> absence_seconds;
  KeyTable keys;

  // The latest administrative changes, oldest first.
  std::deque<proto::RecordedRequest> recent_requests;
  // The highest ticket_number that has left recent_requests.
  uint64_t expired_ticket_number = 0;

  CellId get_cell() const { return buddy::get_cell(last_volume_id); }

  bool are_independent(DiskId first, DiskId second) const {
    return buddy::are_independent(*disks.find(first), *disks.find(second));
  }

  // A lost member has no copy, and a placeholder has the server of the other member.
  bool has_members_on_one_host(const Volume& volume) const {
    return !are_independent(volume.primary, volume.buddy) &&
           volume.find_copy(volume.primary) != nullptr && volume.find_copy(volume.buddy) != nullptr;
  }

  // Those with a watermark limit for `volume`.
  std::vector<const Disk*> list_limited_disks(VolumeId volume) const {
    std::vector<const Disk*> limited_disks;
    for (auto entry = limited_copies.lower_bound({volume, DiskId{}});
         entry != limited_copies.end() && entry->first == volume; ++entry) {
      limited_disks.push_back(disks.find(entry->second));
    }
    return limited_disks;
  }

  // Whether the copy on `disk` has damaged blocks that the copy on `source` may be able to repair.
  bool awaits_repair(const Volume& volume, DiskId disk, DiskId source) const {
    const proto::CopyDamage* damage = disks.find(disk)->find_damage(volume.id);
    return damage != nullptr && !is_bug_seeded("repair_source_is_not_kept") &&
           std::ranges::count(damage->exhausted_sources(), to_integer(source)) == 0;
  }

  // The sequences that two independent copies cover, among those that `is_counted` accepts.
  template <typename Predicate>
  SequenceRanges get_redundant_coverage(const Volume& volume, Predicate is_counted) const {
    SequenceRanges covered_twice;
    for (const Copy& first : volume.copies) {
      for (const Copy& second : volume.copies) {
        if (first.disk < second.disk && is_counted(first) && is_counted(second) &&
            are_independent(first.disk, second.disk)) {
          covered_twice.add(first.coverage.intersect(second.coverage));
        }
      }
    }
    return covered_twice;
  }

  // By the records alone. Decisions use IntactCopies, which omits failed disks.
  SequenceRanges get_redundant_coverage(const Volume& volume) const {
    return get_redundant_coverage(volume, [](const Copy&) { return true; });
  }

  bool has_damaged_member(const Volume& volume) const {
    return std::ranges::any_of(volume.copies, [&](const Copy& copy) {
      return volume.is_member(copy.disk) && disks.find(copy.disk)->find_damage(volume.id);
    });
  }

  bool has_intact_pair(const Volume& volume) const {
    return volume.is_complete(volume.primary) && volume.is_complete(volume.buddy) &&
           !has_damaged_member(volume);
  }

  // False also for an identifier that this history has not assigned.
  bool is_deleted(VolumeId id) const {
    return id <= last_volume_id && buddy::get_cell(id) == get_cell() &&
           volumes.find(id) == nullptr && !unrecorded_volume_ids.contains(to_integer(id));
  }
};

// The log may know of more cells than a controller's file, which has `configured_count`.
inline uint32_t count_cells(const ClusterState& state, uint32_t configured_count) {
  const auto& cells = state.directory.cells;
  const uint32_t recorded_count =
      cells.empty() ? 1 : std::max(to_integer(cells.rbegin()->first) + 1, 2u);
  return std::max({configured_count, recorded_count, state.directory.restored_cell_count,
                   to_integer(state.get_cell()) + 1});
}

// Whether the copies that `is_included` accepts together cover the volume's whole history.
template <typename Predicate>
bool is_history_covered(const Volume& volume, Predicate is_included) {
  SequenceRanges coverage;
  for (const Copy& copy : volume.copies) {
    if (is_included(copy)) coverage.add(copy.coverage);
  }
  return coverage.is_complete();
}

}  // namespace buddy
