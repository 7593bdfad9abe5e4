#pragma once

// Questions about snapshots and clones that the cluster state answers.

#include <string>
#include <vector>

#include "common/result.h"
#include "control/state/cluster_state.h"
#include "rpc/lineage.h"

namespace buddy {

// The volume from whose snapshot `volume` still reads, or null.
const Volume* find_parent(const ClusterState& state, const Volume& volume);

// Only a restore that undoes a clone's deletion causes this.
bool is_parent_snapshot_deleted(const ClusterState& state, const Volume& volume);

// Fails if a restore has not yet established the size and the lineage of `volume`.
Result<> check_confirmed(const Volume& volume);

// Fails unless `path` is VOLUME@SNAPSHOT and that snapshot can be read.
Result<proto::SnapshotReference> resolve_snapshot(const ClusterState& state, std::string_view path);

// Like resolve_snapshot, for a path that a user has given. An import's snapshot does not exist for
// users, because it outlasts the deletion of its source.
Result<proto::SnapshotReference> resolve_visible_snapshot(const ClusterState& state,
                                                          std::string_view path);

// Like resolve_snapshot, but also fails if a further clone would exceed the limit on generations.
Result<proto::SnapshotReference> resolve_parent(const ClusterState& state, std::string_view path);

// No two snapshots have the same one.
std::string format_snapshot_id(VolumeId volume, uint64_t request_id);
std::string format_snapshot_id(const proto::ImportedSnapshot& source);
// `reference` is a result of resolve_snapshot. An import has the id of its source.
std::string get_snapshot_id(const ClusterState& state, const proto::SnapshotReference& reference);
// Fails with kNameReused unless `expected_id` is empty or `id`.
Result<> check_snapshot_id(std::string_view path, std::string_view id,
                           std::string_view expected_id);

// The names of the clones that still read from the snapshot of `volume` at `sequence`.
std::vector<std::string> list_clones(const ClusterState& state, VolumeId volume, Sequence sequence);

// Sets the fields about snapshots, the parent and the rollback.
void describe_lineage(const ClusterState& state, const Volume& volume,
                      proto::VolumeDescription& description);

// A new snapshot is expected to hold the mean of the existing ones, which hold `held_bytes`.
uint64_t estimate_new_snapshot_bytes(const Volume& volume, uint64_t held_bytes);

}  // namespace buddy
