#include "control/restore/restored_cluster.h"

#include "common/seeded_bug.h"
#include "control/state/snapshot.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

// Covers terms that only servers which are absent now have seen.
constexpr uint64_t kTermMargin = 1000;
// Identifiers continue from the restored term times this, so that a later restore assigns higher
// ones. The random offset separates two restores that know nothing of each other.
constexpr uint64_t kVolumeIdsPerTerm = uint64_t{1} << 32;
constexpr uint64_t kMaxVolumeIdOffset = kVolumeIdsPerTerm / 2;

}  // namespace

proto::ClusterEntry make_restored_cluster(const ClusterState& state, uint64_t highest_term,
                                          uint32_t cell_count, uint64_t random_value) {
  proto::ClusterEntry cluster = encode_cluster(state);
  cluster.set_restored_term(std::max({state.term, state.restored_term, highest_term}) +
                            kTermMargin);
  if (state.cluster_version >= kVersion8) cluster.set_restore_id(random_value | 1);
  cluster.set_is_restore_unconfirmed(true);
  cluster.clear_confirmed_name_ids();
  const CellId cell = state.get_cell();
  cluster.set_last_volume_id(to_integer(make_volume_id(
      cell, cluster.restored_term() * kVolumeIdsPerTerm + random_value % kMaxVolumeIdOffset)));
  if (const uint32_t count = count_cells(state, cell_count); count > 1) {
    cluster.clear_tentative_name_ids();
    encode_ranges({{to_integer(make_volume_id(cell, 0)), cluster.last_volume_id()}},
                  *cluster.mutable_tentative_name_ids());
    if (cell == kRootCell) cluster.set_restored_cell_count(count);
    // The cell may have returned the backup's share since.
    if (!is_bug_seeded("restored_cell_keeps_its_share")) cluster.set_zone_share(0);
  }
  // `state` may itself be a restore that has not heard of every volume.
  SequenceRanges unrecorded_ids = state.unrecorded_volume_ids;
  unrecorded_ids.add({to_integer(state.last_volume_id), cluster.last_volume_id()});
  cluster.clear_unrecorded_volume_ids();
  encode_ranges(unrecorded_ids, *cluster.mutable_unrecorded_volume_ids());
  return cluster;
}

}  // namespace buddy
