#include "replication/fill/fill_target.h"

#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/repair/damage_tracker.h"

namespace buddy {

std::optional<uint64_t> find_resume_block(const Store& store, VolumeId volume, Epoch number,
                                          const SequenceRanges& ranges) {
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr) return 0;
  if (number < (copy->exists ? copy->fill_fence : copy->promise)) return std::nullopt;
  return copy->exists ? load_resume_block(*copy, ranges) : 0;
}

bool store_fill_chunk(ReplicaHost& host, const FillData& header, FillPayload payload,
                      bool has_predecessor) {
  Store& store = host.get_store();
  const auto resume_block = find_resume_block(store, header.volume, header.number, payload.ranges);
  // A release clears the progress, so a fill that was running then cannot skip the deleted blocks.
  if (!resume_block || header.first_block > *resume_block || header.next_block > kMaxVolumeBlocks) {
    return false;
  }
  // It also clears the fence, which reveals the loss of chunks that advanced no progress.
  const CopyState* copy = store.find_copy(header.volume);
  if (has_predecessor && (copy == nullptr || copy->fill_fence != header.number)) return false;
  if (!is_bug_seeded("fill_omits_snapshots") &&
      !merge_snapshots(store, header.volume, payload.snapshots))
    return false;
  store_finished_fill(store, header.volume);
  store_parent_progress(store, header.volume, payload.ranges);
  store_fill_watermark(store, header.volume, header.source_watermark);
  const std::vector<DamagedBlock> damaged = list_damaged_blocks(payload.extents);
  if (!damaged.empty() && !is_bug_seeded("fill_target_ignores_damage_markers")) {
    // Creates the copy, so that the damage is recorded before the progress that includes it.
    store.write_extents(header.volume, header.number, {}, {payload.ranges, *resume_block});
    host.get_damage_tracker().record_damage(header.volume, damaged);
  }
  store.write_extents(header.volume, header.number, std::move(payload.extents),
                      {std::move(payload.ranges), std::max(header.next_block, *resume_block)});
  return true;
}

}  // namespace buddy
