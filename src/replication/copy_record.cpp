#include "replication/copy_record.h"

#include "rpc/lineage.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

proto::VolumeView decode_record(const CopyState& copy) {
  proto::VolumeView record;
  if (!record.ParseFromString(copy.record)) record.Clear();
  return record;
}

void store_record(Store& store, const proto::VolumeView& record) {
  const VolumeId volume{record.volume()};
  const std::string bytes = record.SerializeAsString();
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr || bytes != copy->record) store.set_copy_record(volume, bytes);
}

SequenceRanges get_finished_ranges(const FillProgress& progress) {
  return progress.next_block == kMaxVolumeBlocks ? progress.ranges : SequenceRanges();
}

bool is_parent_copy(const SequenceRanges& ranges) {
  return ranges == SequenceRanges{{0, kParentVersion}};
}

void replace_ranges(const SequenceRanges& ranges, RangeMessages& messages) {
  messages.Clear();
  encode_ranges(ranges, messages);
}

// The fields that describe one copy, and are no part of a view.
void copy_local_fields(const proto::VolumeView& source, proto::VolumeView& destination) {
  *destination.mutable_damaged_blocks() = source.damaged_blocks();
  *destination.mutable_skipped_ranges() = source.skipped_ranges();
  *destination.mutable_filled_ranges() = source.filled_ranges();
  destination.set_has_parent_blocks(source.has_parent_blocks());
  destination.set_is_former_clone(source.is_former_clone());
  destination.set_parent_resume_block(source.parent_resume_block());
  destination.set_fill_watermark(source.fill_watermark());
}

// Whether `copy` must have evidence of the parent's blocks. Under the first 0.2.0 release any later
// fill replaced it, so the stored view counts only on a copy that has never received a fill.
// record.is_former_clone outlasts that view.
bool needs_parent_evidence(const CopyState& copy, const proto::VolumeView& record,
                           const proto::Lineage& lineage) {
  if (lineage.has_parent()) return false;
  const bool has_fill = copy.fill_fence != Epoch{} || !copy.fill_progress.ranges.empty();
  return lineage.has_copied_parent() || record.is_former_clone() ||
         (record.lineage().has_parent() && !has_fill);
}

}  // namespace

bool is_complete_member(const proto::VolumeView& view, DiskId disk) {
  return (view.primary() == to_integer(disk) && view.is_primary_complete()) ||
         (view.buddy() == to_integer(disk) && view.is_buddy_complete());
}

void store_view(Store& store, const proto::VolumeView& view) {
  const CopyState* copy = store.find_copy(VolumeId{view.volume()});
  if (copy == nullptr || !copy->exists) return;
  const proto::VolumeView stored = decode_record(*copy);
  if (view.epoch() < stored.epoch()) return;
  proto::VolumeView record = view;
  copy_local_fields(stored, record);
  record.set_is_former_clone(needs_parent_evidence(*copy, stored, view.lineage()));
  if (Epoch{view.epoch()} == copy->promise && is_complete_member(view, store.get_disk_id())) {
    record.clear_skipped_ranges();
    record.clear_filled_ranges();
    if (record.fill_watermark() <= copy->watermark) record.clear_fill_watermark();
  }
  store_record(store, record);
}

std::string load_view(const CopyState& copy) {
  proto::VolumeView record = decode_record(copy);
  copy_local_fields({}, record);
  return record.primary() == 0 ? std::string() : record.SerializeAsString();
}

void store_damaged_blocks(Store& store, VolumeId volume, const SequenceRanges& blocks) {
  proto::VolumeView record = decode_record(*store.find_copy(volume));
  record.set_volume(to_integer(volume));
  record.clear_damaged_blocks();
  encode_ranges(blocks, *record.mutable_damaged_blocks());
  store_record(store, record);
}

SequenceRanges load_damaged_blocks(const CopyState& copy) {
  return decode_ranges(decode_record(copy).damaged_blocks());
}

void store_skipped_range(Store& store, VolumeId volume, SequenceRange range) {
  const CopyState* copy = store.find_copy(volume);
  proto::VolumeView record = copy == nullptr ? proto::VolumeView() : decode_record(*copy);
  const SequenceRanges stored = decode_ranges(record.skipped_ranges());
  SequenceRanges skipped = stored.subtract({{range.through, kMaxSequence}});
  skipped.add(range);
  if (skipped == stored) return;
  record.set_volume(to_integer(volume));
  replace_ranges(skipped, *record.mutable_skipped_ranges());
  store_record(store, record);
}

void store_finished_fill(Store& store, VolumeId volume) {
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr || get_finished_ranges(copy->fill_progress).empty()) return;
  proto::VolumeView record = decode_record(*copy);
  record.set_volume(to_integer(volume));
  record.set_has_parent_blocks(has_parent_blocks(*copy));
  replace_ranges(list_filled_ranges(*copy), *record.mutable_filled_ranges());
  store_record(store, record);
}

void store_parent_progress(Store& store, VolumeId volume, const SequenceRanges& ranges) {
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr || !is_parent_copy(copy->fill_progress.ranges) || is_parent_copy(ranges))
    return;
  proto::VolumeView record = decode_record(*copy);
  record.set_volume(to_integer(volume));
  record.set_parent_resume_block(copy->fill_progress.next_block);
  store_record(store, record);
}

void store_fill_watermark(Store& store, VolumeId volume, Sequence source_watermark) {
  const CopyState* copy = store.find_copy(volume);
  // Only a member has those entries. Any other target is released before a vouch takes effect.
  if (copy == nullptr || source_watermark <= copy->watermark ||
      source_watermark > copy->get_last_sequence()) {
    return;
  }
  proto::VolumeView record = decode_record(*copy);
  record.set_volume(to_integer(volume));
  record.set_fill_watermark(std::max(record.fill_watermark(), source_watermark));
  store_record(store, record);
}

Sequence load_applied_sequence(const CopyState& copy) {
  return std::max(copy.watermark, decode_record(copy).fill_watermark());
}

uint64_t load_resume_block(const CopyState& copy, const SequenceRanges& ranges) {
  if (copy.fill_progress.ranges == ranges) return copy.fill_progress.next_block;
  return is_parent_copy(ranges) ? decode_record(copy).parent_resume_block() : 0;
}

SequenceRanges list_filled_ranges(const CopyState& copy) {
  SequenceRanges filled = decode_ranges(decode_record(copy).filled_ranges());
  filled.add(get_finished_ranges(copy.fill_progress));
  return filled;
}

SequenceRanges list_missing_ranges(const CopyState& copy) {
  SequenceRanges missing = decode_ranges(decode_record(copy).skipped_ranges());
  missing.add({copy.get_last_sequence(), kMaxSequence});
  return missing.subtract(list_filled_ranges(copy));
}

bool has_parent_blocks(const CopyState& copy) {
  return get_finished_ranges(copy.fill_progress).contains(kParentVersion) ||
         decode_record(copy).has_parent_blocks();
}

bool lacks_parent_blocks(const CopyState& copy, const proto::Lineage& lineage) {
  return needs_parent_evidence(copy, decode_record(copy), lineage) && !has_parent_blocks(copy);
}

}  // namespace buddy
