#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "common/identifiers.h"
#include "common/units.h"
#include "rpc/lineage.pb.h"

namespace buddy {

inline constexpr int kMaxSnapshotsPerVolume = 64;
// After this long, the leader decides a group's snapshot without the command.
inline constexpr Duration kGroupCommitTimeout = 10s;
// The only snapshot of a volume with Lineage.import.
inline constexpr std::string_view kImportSnapshotName = "content";
// The VolumeDescription.reason of a volume whose lineage cannot change until it is confirmed.
inline constexpr const char* kUnconfirmedReason = "restored, but not confirmed by its servers";

// The block version of what a clone copies from its parent. No write has it, because the first
// entry of a log is an attach or a snapshot.
inline constexpr Sequence kParentVersion = 1;

// Whether a copy covers kParentVersion of a volume with `lineage` only if it has received the
// parent's blocks. `stored` is the copy's own lineage, which identifies the former clones of
// release 0.2.0.
inline bool needs_parent_blocks(const proto::Lineage& lineage, const proto::Lineage& stored) {
  return !lineage.has_parent() && (lineage.has_copied_parent() || stored.has_parent());
}

// Release 0.2.0 cleared a clone's parent without setting has_copied_parent, so an old disk could
// lack the parent's blocks unnoticed. The members of such a volume exchange kParentVersion once.
inline bool may_be_former_clone(const proto::Lineage& lineage) {
  return lineage.revision() != 0 && !lineage.has_parent() && !lineage.has_copied_parent() &&
         !lineage.was_never_clone();
}

inline void set_revision(proto::Lineage& lineage, Epoch revision) {
  if (lineage.revision() == 0 && !lineage.has_parent()) lineage.set_was_never_clone(true);
  lineage.set_revision(to_integer(revision));
}

struct SnapshotPath {
  std::string volume;
  std::string snapshot;
};

inline bool is_snapshot_path(std::string_view name) {
  return name.find('@') != std::string_view::npos;
}

// Splits VOLUME@SNAPSHOT. Empty if `text` has no '@', which no volume name contains.
inline std::optional<SnapshotPath> split_snapshot_path(std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) return std::nullopt;
  return SnapshotPath{std::string(text.substr(0, separator)),
                      std::string(text.substr(separator + 1))};
}

inline bool is_pending(const proto::VolumeSnapshot& snapshot) {
  return snapshot.sequence() == 0;
}

// It has been taken, but the other snapshots of its group may not have been.
inline bool is_uncommitted(const proto::VolumeSnapshot& snapshot) {
  return !is_pending(snapshot) && snapshot.has_group() && !snapshot.group().is_committed();
}

inline uint64_t get_group_id(const proto::VolumeSnapshot& snapshot) {
  return snapshot.group().id();
}

inline std::string format_group_id(uint64_t id) {
  return fmt::format("{:016x}", id);
}

// Whether users can see the snapshot as taken. Its name then survives a restore with one old disk.
inline bool is_published(const proto::VolumeSnapshot& snapshot) {
  return !is_pending(snapshot) && !snapshot.is_unreplicated() && !is_uncommitted(snapshot);
}

// The sequence through which `lineage` holds the outcome of every snapshot entry.
inline Sequence get_settled_sequence(const proto::Lineage& lineage) {
  const auto uncommitted = std::ranges::find_if(lineage.snapshots(), is_uncommitted);
  return uncommitted == lineage.snapshots().end() ? lineage.decided_sequence()
                                                  : uncommitted->sequence() - 1;
}

// Whether the controller awaits a StoredLineage from each member.
inline bool has_unreplicated_change(const proto::Lineage& lineage) {
  return lineage.has_former_parent() ||
         std::ranges::any_of(lineage.snapshots(), &proto::VolumeSnapshot::is_unreplicated);
}

// The snapshot that a clone keeps from deletion. Its volume is 0 if there is none.
inline const proto::SnapshotReference& get_pinned_snapshot(const proto::Lineage& lineage) {
  return lineage.has_parent() ? lineage.parent() : lineage.former_parent();
}

// The oldest snapshot for which `get_key` returns `key`, or null.
template <typename Key, typename Projection>
const proto::VolumeSnapshot* find_snapshot(const proto::Lineage& lineage, const Key& key,
                                           Projection get_key) {
  const auto snapshot = std::ranges::find(lineage.snapshots(), key, get_key);
  return snapshot == lineage.snapshots().end() ? nullptr : &*snapshot;
}

}  // namespace buddy
