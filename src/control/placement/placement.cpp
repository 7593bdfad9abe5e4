#include "control/placement/placement.h"

#include "common/seeded_bug.h"
#include "rpc/server_condition.h"

namespace buddy {
namespace {

constexpr size_t kSampleCount = 32;
// A lost disk is replaced as slowly as the partner that shares most with it can send. So for a new
// volume, the bytes that a partner shares with the first member add to its load with this weight.
constexpr uint64_t kSharedBytesWeight = 4;
constexpr Duration kSharedBytesRefreshInterval = 1min;
// For a copy, partners whose loads differ by fewer copies are chosen at random. Always taking the
// least loaded locks the disks into fixed pairs.
constexpr uint64_t kNoiseCopyCount = 3;

// Penalties. Each outweighs the sum of those before it.
constexpr int kLacksSpaceForFullCopy = 1;
constexpr int kIsOutsidePreferredZone = 2;
constexpr int kInSameZone = 4;
constexpr int kInSameRack = 8;
constexpr int kIsNotActive = 16;
constexpr int kIsOnProbation = 32;
constexpr int kIsLagging = 64;
// The event loops of a server fail together, although not all may have noticed yet.
constexpr int kOnFailingServer = 128;
constexpr int kLacksSpareSpace = 256;
// When the whole fleet is saturated, no scan would find a disk without these.
constexpr int kLoadPenalties = kIsOnProbation + kIsLagging + kOnFailingServer + kLacksSpareSpace;

int get_separation_penalty(const ServerRecord& first, const ServerRecord& second) {
  return (first.zone_index == second.zone_index ? kInSameZone : 0) +
         (first.rack_index == second.rack_index ? kInSameRack : 0);
}

// Breaks ties between disks, differently for each volume. The result is in [0, 1).
double hash_copy(VolumeId volume, DiskId disk) {
  const uint64_t hash = to_integer(volume) * 0x9e3779b97f4a7c15 ^ to_integer(disk);
  return static_cast<double>((hash ^ hash >> 32) * 0xbf58476d1ce4e5b9 >> 40) / (1 << 24);
}

// A rebuild may complete the partial copy of a former empty buddy, which is kept until then.
bool can_take_full_copy(const Volume& volume, const Disk& disk) {
  const Copy* copy = volume.find_copy(disk.id);
  return !disk.is_unverified(volume) &&
         (copy == nullptr ||
          (!copy->is_reserved && !volume.is_member(disk.id) && volume.lacks_second_copy()));
}

}  // namespace

const std::vector<DiskId>& Placement::get_partners(const Disk& disk) {
  if (disk.index >= partners_.size()) partners_ = build_partner_graph(context_.state);
  return partners_[disk.index];
}

bool Placement::is_usable(const Disk& disk) {
  const DiskStatus& status = context_.monitor.get_status(disk);
  return status.is_reachable && status.condition == proto::CONDITION_HEALTHY &&
         !context_.has_pending_change(disk);
}

bool Placement::is_on_probation(const Disk& disk) const {
  const DiskStatus& status = context_.monitor.get_status(disk);
  return status.is_suspect || context_.runtime.get_time() < status.placement_exclusion_deadline;
}

bool Placement::takes_whole_copies(const Disk& disk) {
  return is_usable(disk) && disk.server->mode == proto::MODE_ACTIVE && !is_on_probation(disk);
}

template <typename Scorer>
void Placement::consider_disk(const Disk& disk, const Scorer& get_score, Choice& best) {
  if (!is_usable(disk)) return;
  const std::optional<Score> score = get_score(disk);
  if (score && (best.disk == nullptr || *score < best.score)) best = {&disk, *score};
}

template <typename Scorer>
void Placement::search_fleet(const Scorer& get_score, int good_penalty, Choice& best) {
  const std::vector<const Disk*>& disks = context_.state.disks_by_index;
  if (disks.size() > 2 * kSampleCount) {
    for (size_t count = 0; count < kSampleCount; ++count) {
      consider_disk(*disks[context_.runtime.generate_random() % disks.size()], get_score, best);
    }
    if (best.disk != nullptr && (best.score.first & ~kLoadPenalties) <= good_penalty) return;
  }
  for (const Disk* disk : disks) consider_disk(*disk, get_score, best);
}

template <typename Scorer>
const Disk* Placement::choose_partner(const Disk& member, const Scorer& get_score,
                                      int good_penalty) {
  // In a single zone, no search can find a better separation.
  if (context_.state.zone_names.size() == 1) good_penalty += kInSameZone + kInSameRack;
  Choice best;
  for (const DiskId id : get_partners(member))
    consider_disk(context_.get_disk(id), get_score, best);
  if (best.disk == nullptr || best.score.first > good_penalty) {
    // Any result of the sample will do: a zone outage must not cause a fleet scan per volume.
    search_fleet(get_score, good_penalty + kInSameZone, best);
  }
  return best.disk;
}

std::optional<double> Placement::rank_disk(const Disk& disk, const CopyDemand& demand,
                                           uint64_t bias_bytes) {
  const SpaceLedger ledger = context_.space.get_ledger(disk);
  if (!takes_whole_copies(disk) || ledger.get_reservable_bytes(demand) < demand.reserved_bytes)
    return std::nullopt;
  // A disk that has had its share of the new volumes still goes before one that is nearly full.
  const bool is_last_choice = demand.purpose == CopyPurpose::kNewVolume &&
                              (shares_.has_exceeded_share(disk) || ledger.is_nearly_full());
  return ledger.get_placement_rank(demand.reserved_bytes + bias_bytes) + (is_last_choice ? 1 : 0);
}

const Disk* Placement::choose_reserved_partner(
    const Disk& member, const std::function<std::optional<double>(const Disk&)>& get_rank) {
  const auto get_score = [&](const Disk& disk) -> std::optional<Score> {
    const std::optional<double> rank =
        are_independent(disk, member) ? get_rank(disk) : std::nullopt;
    if (!rank) return std::nullopt;
    return Score{get_separation_penalty(*disk.server, *member.server), *rank};
  };
  const Disk* partner = choose_partner(member, get_score, 0);
  if (partner == nullptr || partner->server->zone_index != member.server->zone_index ||
      context_.state.zone_names.size() == 1) {
    return partner;
  }
  // A whole copy stays for long, so it is worth a full search for another zone.
  Choice best;
  search_fleet(get_score, 0, best);
  return best.disk;
}

void Placement::refresh_shared_bytes() {
  const MonotonicTime now = context_.runtime.get_time();
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kSharedBytesRefreshInterval;
  shared_bytes_.clear();
  context_.state.volumes.visit_values([this](const Volume& volume) {
    shared_bytes_[std::minmax(volume.primary, volume.buddy)] += volume.size_bytes;
  });
}

std::optional<Placement::Pair> Placement::reserve_pair(const CopyDemand& demand,
                                                       std::string_view preferred_zone) {
  const auto is_preferred = [&](const Disk& disk) { return disk.server->zone == preferred_zone; };
  Choice first;
  search_fleet(
      [&](const Disk& disk) -> std::optional<Score> {
        const std::optional<double> rank = rank_disk(disk, demand, 0);
        if (!rank) return std::nullopt;
        return Score{preferred_zone.empty() || is_preferred(disk) ? 0 : 1, *rank};
      },
      0, first);
  if (first.disk == nullptr) return std::nullopt;
  refresh_shared_bytes();
  const auto get_rank = [&](const Disk& disk) {
    const auto entry = shared_bytes_.find(std::minmax(first.disk->id, disk.id));
    return rank_disk(disk, demand,
                     entry == shared_bytes_.end() ? 0 : kSharedBytesWeight * entry->second);
  };
  Pair pair{first.disk, choose_reserved_partner(*first.disk, get_rank), demand};
  if (pair.buddy == nullptr) return std::nullopt;
  shared_bytes_[std::minmax(pair.primary->id, pair.buddy->id)] += demand.reserved_bytes;

  const auto get_primary_rank = [&](const Disk& disk) {
    const uint64_t count = disk.primary_count + queued_primary_counts_[disk.id];
    return std::pair(!is_preferred(disk),
                     static_cast<double>(count) / static_cast<double>(disk.capacity_bytes));
  };
  if (get_primary_rank(*pair.buddy) < get_primary_rank(*pair.primary)) {
    std::swap(pair.primary, pair.buddy);
  }
  ++queued_primary_counts_[pair.primary->id];
  for (const Disk* disk : {pair.primary, pair.buddy}) {
    context_.space.add_queued_copy(*disk, demand);
    shares_.record_copy(*disk);
  }
  return pair;
}

void Placement::swap_roles(Pair& pair) {
  --queued_primary_counts_[pair.primary->id];
  std::swap(pair.primary, pair.buddy);
  ++queued_primary_counts_[pair.primary->id];
}

void Placement::release_pair(const Pair& pair) {
  --queued_primary_counts_[pair.primary->id];
  for (const Disk* disk : {pair.primary, pair.buddy})
    context_.space.remove_queued_copy(*disk, pair.demand);
}

const Disk* Placement::choose_copy_target(const Volume& volume, const Disk& remaining_member,
                                          std::span<const DiskId> excluded_disks) {
  return choose_reserved_partner(remaining_member, [&](const Disk& disk) -> std::optional<double> {
    if (std::ranges::count(excluded_disks, disk.id) > 0 || !can_take_full_copy(volume, disk))
      return std::nullopt;
    return rank_disk(
        disk, context_.space.get_demand(volume, disk),
        context_.runtime.generate_random() % (kNoiseCopyCount * volume.size_bytes + 1));
  });
}

bool Placement::has_failing_loop(const ServerRecord& server, const DiskFilter& is_allowed) const {
  return server.disks.size() > 1 && std::ranges::any_of(server.disks, [&](DiskId id) {
           const Disk& disk = context_.get_disk(id);
           return is_slow_or_hung(context_.monitor.get_status(disk).condition) ||
                  (!disk.is_lost && !is_allowed(disk) &&
                   !is_bug_seeded("loops_of_unreachable_server_are_candidates"));
         });
}

const Disk* Placement::choose_empty_buddy(const Volume& volume, const Disk& proposer,
                                          const DiskFilter& is_allowed, bool ignores_floor,
                                          const std::vector<const Disk*>* candidates) {
  const Disk& absent = context_.get_disk(volume.get_other_member(proposer.id));
  buddy_loads_.update_ranks();
  const auto get_load = [&](DiskId disk) {
    return buddy_loads_.get_rank(disk) + hash_copy(volume.id, disk);
  };
  // A buddy in the absent member's zone changes the load of no zone link, and its replay uses none.
  // Without evidence that the zone has survived, the buddy would risk a second failover there.
  // A single server moves little load, and is more often lost for good. Its full copies then end
  // sooner on the links of two zones.
  const bool should_keep_zone = absent.server->zone_index != proposer.server->zone_index &&
                                context_.monitor.is_in_partial_zone_outage(absent);
  const auto is_in_preferred_zone = [&](const ServerRecord& server) {
    const bool is_in_absent_zone = server.zone_index == absent.server->zone_index;
    return should_keep_zone ? is_in_absent_zone && server.rack_index != absent.server->rack_index
                            : !is_in_absent_zone;
  };
  const auto get_score = [&](const Disk& disk) -> std::optional<Score> {
    const ServerRecord& server = *disk.server;
    if (!are_independent(disk, proposer) || volume.find_copy(disk.id) != nullptr)
      return std::nullopt;
    const SpaceLedger ledger = context_.space.get_ledger(disk);
    if (!(ledger.is_below_floor() || ignores_floor) || !is_allowed(disk)) return std::nullopt;
    const bool is_failing =
        (&server == absent.server && !absent.is_lost) || has_failing_loop(server, is_allowed);
    const int penalty =
        get_separation_penalty(server, *proposer.server) +
        (is_in_preferred_zone(server) ? 0 : kIsOutsidePreferredZone) +
        (is_failing && !is_bug_seeded("loops_of_failing_server_are_candidates") ? kOnFailingServer
                                                                                : 0) +
        (ledger.blocks_writes(nullptr) ? kLacksSpareSpace : 0) +
        (is_on_probation(disk) ? kIsOnProbation : 0) +
        (context_.monitor.get_status(disk).is_lagging ? kIsLagging : 0) +
        (server.mode != proto::MODE_ACTIVE ? kIsNotActive : 0) +
        (ledger.may_fit_full_copy(volume) ? 0 : kLacksSpaceForFullCopy);
    return Score{penalty, get_load(disk.id)};
  };
  Choice best;
  if (candidates != nullptr) {
    for (const Disk* disk : *candidates) consider_disk(*disk, get_score, best);
    return best.disk;
  }
  // The usual result is a partner without a penalty, and a higher load rules out most others.
  for (const DiskId id : get_partners(proposer)) {
    if (best.disk != nullptr && Score{0, get_load(id)} >= best.score) continue;
    consider_disk(context_.get_disk(id), get_score, best);
  }
  if (best.disk != nullptr && best.score.first == 0) return best.disk;
  return choose_partner(proposer, get_score, kIsOutsidePreferredZone + kLacksSpaceForFullCopy);
}

}  // namespace buddy
