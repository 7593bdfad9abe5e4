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
  if (bytes != store.find_copy(volume)->record) store.set_copy_record(volume, bytes);
}

bool includes_parent_blocks(const FillProgress& progress) {
  return progress.next_block == kMaxVolumeBlocks && progress.ranges.contains(kParentVersion);
}

}  // namespace

void store_view(Store& store, const proto::VolumeView& view) {
  const CopyState* copy = store.find_copy(VolumeId{view.volume()});
  if (copy == nullptr || !copy->exists) return;
  const proto::VolumeView stored = decode_record(*copy);
  if (view.epoch() < stored.epoch()) return;
  if (stored.damaged_blocks().empty() && !stored.has_parent_blocks()) {
    return store_record(store, view);
  }
  proto::VolumeView record = view;
  *record.mutable_damaged_blocks() = stored.damaged_blocks();
  record.set_has_parent_blocks(stored.has_parent_blocks());
  store_record(store, record);
}

std::string load_view(const CopyState& copy) {
  proto::VolumeView record = decode_record(copy);
  record.clear_damaged_blocks();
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

bool has_parent_blocks(const CopyState& copy) {
  return includes_parent_blocks(copy.fill_progress) || decode_record(copy).has_parent_blocks();
}

void preserve_parent_blocks_flag(Store& store, VolumeId volume) {
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr || !includes_parent_blocks(copy->fill_progress)) return;
  proto::VolumeView record = decode_record(*copy);
  record.set_volume(to_integer(volume));
  record.set_has_parent_blocks(true);
  store_record(store, record);
}

bool lacks_parent_blocks(const CopyState& copy, const proto::Lineage& lineage) {
  return lineage.has_copied_parent() && !has_parent_blocks(copy);
}

}  // namespace buddy
