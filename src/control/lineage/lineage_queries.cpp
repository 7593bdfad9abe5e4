#include "control/lineage/lineage_queries.h"

#include "rpc/validation.h"

namespace buddy {
namespace {

// A read of a clone passes through one server for each ancestor whose blocks it has not copied.
constexpr int kMaxAncestorCount = 8;

std::string get_snapshot_name(const Volume& volume, Sequence sequence) {
  const auto* snapshot =
      find_snapshot(volume.get_lineage(), sequence, &proto::VolumeSnapshot::sequence);
  return snapshot != nullptr ? snapshot->name() : "(deleted)";
}

}  // namespace

const Volume* find_parent(const ClusterState& state, const Volume& volume) {
  return state.volumes.find(VolumeId{volume.get_lineage().parent().volume()});
}

bool is_parent_snapshot_deleted(const ClusterState& state, const Volume& volume) {
  if (!volume.get_lineage().has_parent()) return false;
  const proto::SnapshotReference& snapshot = volume.get_lineage().parent();
  const Volume* parent = state.volumes.find(VolumeId{snapshot.volume()});
  if (parent == nullptr) return state.is_deleted(VolumeId{snapshot.volume()});
  const proto::Lineage& lineage = parent->get_lineage();
  return !parent->is_unconfirmed && snapshot.sequence() <= lineage.decided_sequence() &&
         find_snapshot(lineage, snapshot.sequence(), &proto::VolumeSnapshot::sequence) == nullptr;
}

Result<> check_confirmed(const Volume& volume) {
  if (!volume.is_unconfirmed) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{0}' is unconfirmed after a restore; see `buddy volume confirm {0}`",
                    volume.name);
}

Result<proto::SnapshotReference> resolve_snapshot(const ClusterState& state,
                                                  std::string_view path) {
  const std::optional<SnapshotPath> names = split_snapshot_path(path);
  if (!names) {
    return make_error(ErrorCode::kInvalidArgument, "invalid snapshot {}: expected VOLUME@SNAPSHOT",
                      quote_text(path));
  }
  const auto entry = state.volume_ids.find(names->volume);
  if (entry == state.volume_ids.end()) {
    return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_text(names->volume));
  }
  const Volume& volume = *state.volumes.find(entry->second);
  RETURN_IF_ERROR(check_confirmed(volume));
  const auto* snapshot =
      find_snapshot(volume.get_lineage(), names->snapshot, &proto::VolumeSnapshot::name);
  if (snapshot == nullptr) {
    return make_error(ErrorCode::kNotFound, "snapshot {} does not exist", quote_text(path));
  }
  const proto::Lineage& lineage = volume.get_lineage();
  if (!is_published(*snapshot) ||
      (lineage.has_import() &&
       (!lineage.import().is_verified() || snapshot->name() != kImportSnapshotName))) {
    return make_error(ErrorCode::kFailedPrecondition, "snapshot '{}' has not been taken yet", path);
  }
  proto::SnapshotReference reference;
  reference.set_volume(to_integer(entry->second));
  reference.set_sequence(snapshot->sequence());
  reference.set_size_bytes(snapshot->size_bytes());
  return reference;
}

Result<proto::SnapshotReference> resolve_visible_snapshot(const ClusterState& state,
                                                          std::string_view path) {
  Result<proto::SnapshotReference> snapshot = resolve_snapshot(state, path);
  RETURN_IF_ERROR(snapshot);
  const proto::Lineage& lineage = state.volumes.find(VolumeId{snapshot->volume()})->get_lineage();
  if (!lineage.has_import()) return snapshot;
  return make_error(ErrorCode::kNotFound, "'{}' is an internal copy: use its source {}", path,
                    quote_text(lineage.import().path()));
}

Result<proto::SnapshotReference> resolve_parent(const ClusterState& state, std::string_view path) {
  Result<proto::SnapshotReference> parent = resolve_snapshot(state, path);
  RETURN_IF_ERROR(parent);
  int ancestor_count = 0;
  for (const Volume* ancestor = state.volumes.find(VolumeId{parent->volume()}); ancestor != nullptr;
       ancestor = find_parent(state, *ancestor)) {
    if (++ancestor_count <= kMaxAncestorCount) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "a clone of '{}' would depend on more than {} ancestors; wait until they "
                      "have copied their parents' blocks",
                      path, kMaxAncestorCount);
  }
  return parent;
}

std::string format_snapshot_id(VolumeId volume, uint64_t request_id) {
  return fmt::format("{}-{:016x}", volume, request_id);
}

std::string format_snapshot_id(const proto::ImportedSnapshot& source) {
  return format_snapshot_id(VolumeId{source.reference().volume()}, source.request_id());
}

std::string get_snapshot_id(const ClusterState& state, const proto::SnapshotReference& reference) {
  const Volume& volume = *state.volumes.find(VolumeId{reference.volume()});
  const proto::Lineage& lineage = volume.get_lineage();
  if (lineage.has_import()) return format_snapshot_id(lineage.import());
  return format_snapshot_id(
      volume.id,
      find_snapshot(lineage, reference.sequence(), &proto::VolumeSnapshot::sequence)->request_id());
}

Result<> check_snapshot_id(std::string_view path, std::string_view id,
                           std::string_view expected_id) {
  if (expected_id.empty() || id == expected_id) return {};
  return make_error(ErrorCode::kNameReused, "snapshot '{}' has the id {}, not {}", path, id,
                    quote_text(expected_id));
}

std::vector<std::string> list_clones(const ClusterState& state, VolumeId volume,
                                     Sequence sequence) {
  std::vector<std::string> names;
  for (auto entry = state.clones.lower_bound({volume, VolumeId{}});
       entry != state.clones.end() && entry->first == volume; ++entry) {
    const Volume& clone = *state.volumes.find(entry->second);
    if (get_pinned_snapshot(clone.get_lineage()).sequence() == sequence)
      names.push_back(clone.name);
  }
  return names;
}

void describe_lineage(const ClusterState& state, const Volume& volume,
                      proto::VolumeDescription& description) {
  const proto::Lineage& lineage = volume.get_lineage();
  for (const proto::VolumeSnapshot& snapshot : lineage.snapshots()) {
    proto::SnapshotDescription& described = *description.add_snapshots();
    described.set_name(snapshot.name());
    described.set_id(format_snapshot_id(volume.id, snapshot.request_id()));
    described.set_size_bytes(snapshot.size_bytes());
    described.set_creation_time(snapshot.creation_time());
    described.set_is_pending(!is_published(snapshot));
    if (snapshot.has_group()) described.set_group_id(format_group_id(get_group_id(snapshot)));
    for (std::string& name : list_clones(state, volume.id, snapshot.sequence())) {
      described.add_clones(std::move(name));
    }
  }
  const proto::SnapshotReference& pinned = get_pinned_snapshot(lineage);
  if (const Volume* parent = state.volumes.find(VolumeId{pinned.volume()})) {
    description.set_parent(parent->name + "@" + get_snapshot_name(*parent, pinned.sequence()));
  }
  if (lineage.has_rollback()) {
    description.set_rollback_snapshot(get_snapshot_name(volume, lineage.rollback().sequence()));
  }
}

uint64_t estimate_new_snapshot_bytes(const Volume& volume, uint64_t held_bytes) {
  const auto snapshot_count = static_cast<uint64_t>(
      std::ranges::count_if(volume.get_lineage().snapshots(), std::not_fn(is_pending)));
  return held_bytes / std::max<uint64_t>(snapshot_count, 1);
}

}  // namespace buddy
