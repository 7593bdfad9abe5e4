#include "replication/lineage/snapshot_list.h"

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Leaves room for the snapshot entries of a tail.
constexpr size_t kMaxMergedSnapshots = kMaxSnapshots - kMaxSnapshotsPerVolume;

}  // namespace

Sequence find_last_snapshot(const CopyState& copy) {
  Sequence last = copy.snapshots.empty() ? 0 : copy.snapshots.back();
  for (const LogEntry& entry : copy.tail) {
    if (entry.kind == EntryKind::kSnapshot) last = std::max(last, entry.sequence);
  }
  return last;
}

bool merge_snapshots(Store& store, VolumeId volume, const SnapshotList& other) {
  const CopyState* copy = store.find_copy(volume);
  const std::vector<Sequence> own = copy != nullptr ? copy->snapshots : std::vector<Sequence>();
  std::vector<Sequence> merged;
  std::ranges::set_union(own, other.sequences, std::back_inserter(merged));
  std::erase_if(merged, [&](Sequence snapshot) { return other.is_deleted(snapshot); });
  if (merged.size() > kMaxMergedSnapshots) return false;
  if (merged != own) store.set_snapshots(volume, merged);
  return true;
}

SnapshotList take_snapshot_list(std::vector<LogEntry>& entries, Sequence start_sequence) {
  SnapshotList list{.known_through = start_sequence};
  const auto tail = std::ranges::upper_bound(entries, start_sequence, {}, &LogEntry::sequence);
  for (const LogEntry& entry : std::span(entries.begin(), tail))
    list.sequences.push_back(entry.sequence);
  entries.erase(entries.begin(), tail);
  return list;
}

void drop_deleted_snapshots(Store& store, VolumeId volume, const proto::Lineage& lineage) {
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr) return;
  const auto is_deleted = [&](Sequence snapshot) {
    return (snapshot <= lineage.decided_sequence() ||
            is_bug_seeded("unpublished_snapshot_is_dropped")) &&
           find_snapshot(lineage, snapshot, &proto::VolumeSnapshot::sequence) == nullptr;
  };
  if (std::ranges::none_of(copy->snapshots, is_deleted)) return;
  std::vector<Sequence> remaining = copy->snapshots;
  std::erase_if(remaining, is_deleted);
  store.set_snapshots(volume, remaining);
}

}  // namespace buddy
