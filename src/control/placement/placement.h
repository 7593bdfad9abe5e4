#pragma once

// Chooses disks for new volumes, empty buddies and full copies.
//
// Two members are never on one host. Beyond that, the preferences in order are: different zones,
// a warm link, different racks, balance. A preference that cannot be met never blocks a choice.

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/leader_context.h"
#include "control/placement/buddy_loads.h"
#include "control/placement/partner_graph.h"
#include "control/placement/share_limiter.h"

namespace buddy {

class Placement {
 public:
  struct Pair {
    const Disk* primary = nullptr;
    const Disk* buddy = nullptr;
    CopyDemand demand;
  };
  using DiskFilter = std::function<bool(const Disk&)>;

  explicit Placement(LeaderContext& context) : context_(context), buddy_loads_(context) {}

  // Call it when a disk or the settings have changed.
  void invalidate_partners() {
    partners_.clear();
    shares_.invalidate_capacity();
  }
  const std::vector<DiskId>& get_partners(const Disk& disk);

  // Registered, reachable and healthy.
  bool is_usable(const Disk& disk);
  // See DiskStatus::placement_exclusion_deadline.
  bool is_on_probation(const Disk& disk) const;
  // Usable, active and not on probation.
  bool takes_whole_copies(const Disk& disk);

  // Counts the choice in the disks' pending reservations, which the caller undoes with
  // release_pair once the volume has been applied or abandoned.
  std::optional<Pair> reserve_pair(const CopyDemand& demand, std::string_view preferred_zone);
  void release_pair(const Pair& pair);
  // `pair` is reserved.
  void swap_roles(Pair& pair);

  // Both return null if no disk qualifies, and never a disk that has a copy of `volume`, except
  // that the target of a rebuild may be a retained copy without a reservation.
  const Disk* choose_copy_target(const Volume& volume, const Disk& remaining_member,
                                 std::span<const DiskId> excluded_disks);
  // With `candidates`, it considers no other disk.
  const Disk* choose_empty_buddy(const Volume& volume, const Disk& proposer,
                                 const DiskFilter& is_allowed, bool ignores_floor = false,
                                 const std::vector<const Disk*>* candidates = nullptr);
  // See BuddyLoads::add_buddy.
  void record_empty_buddy(const Disk& disk, uint64_t write_load) {
    buddy_loads_.add_buddy(disk.id, write_load);
  }

 private:
  // Lower is better. The first element is a penalty, and the second a load.
  using Score = std::pair<int, double>;
  struct Choice {
    const Disk* disk = nullptr;
    Score score;
  };

  template <typename Scorer>
  void consider_disk(const Disk& disk, const Scorer& get_score, Choice& best);
  // Searches a sample of the fleet, then all of it unless the penalty is at most `good_penalty`.
  template <typename Scorer>
  void search_fleet(const Scorer& get_score, int good_penalty, Choice& best);
  // Searches the partners of `member`, then the fleet unless one has a penalty of `good_penalty`
  // or less.
  template <typename Scorer>
  const Disk* choose_partner(const Disk& member, const Scorer& get_score, int good_penalty);
  // Whether one of several event loops is hung, or is rejected by `is_allowed`.
  bool has_failing_loop(const ServerRecord& server, const DiskFilter& is_allowed) const;
  // Nothing if the copy does not fit. `bias_bytes` counts like a further reservation.
  std::optional<double> rank_disk(const Disk& disk, const CopyDemand& demand, uint64_t bias_bytes);
  // `get_rank` returns the result of rank_disk.
  const Disk* choose_reserved_partner(
      const Disk& member, const std::function<std::optional<double>(const Disk&)>& get_rank);
  void refresh_shared_bytes();

  LeaderContext& context_;
  PartnerGraph partners_;
  BuddyLoads buddy_loads_;
  ShareLimiter shares_{context_.state};
  boost::unordered_flat_map<DiskId, uint64_t> queued_primary_counts_;
  // The size of the volumes on each pair of disks. Between refreshes only new volumes are counted.
  boost::unordered_flat_map<std::pair<DiskId, DiskId>, uint64_t> shared_bytes_;
  MonotonicTime next_refresh_time_ = MonotonicTime::min();
};

}  // namespace buddy
