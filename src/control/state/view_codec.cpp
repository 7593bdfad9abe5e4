#include "control/state/view_codec.h"

#include "rpc/range_codec.h"

namespace buddy {
namespace {

Copy make_regular_copy(const Volume& volume, DiskId disk, bool is_complete) {
  const Sequence start = volume.start_sequence;
  if (!volume.is_member(disk)) return {disk, {{0, start}}, start};
  return {disk, {{is_complete ? 0 : start, kMaxSequence}}};
}

}  // namespace

proto::CopyCoverage& add_irregular_copy(const Copy& copy, proto::VolumeView& view) {
  proto::CopyCoverage& irregular = *view.add_irregular_copies();
  irregular.set_disk(to_integer(copy.disk));
  encode_ranges(copy.coverage, *irregular.mutable_ranges());
  irregular.set_keep_through(copy.keep_through);
  return irregular;
}

void encode_restore_fields(const Volume& volume, proto::VolumeView& view) {
  view.set_name(volume.name);
  view.set_start_sequence(volume.start_sequence);
  if (volume.lineage) *view.mutable_lineage() = *volume.lineage;
  for (const Copy& copy : volume.copies) {
    if (!copy.is_reserved) view.add_unreserved(to_integer(copy.disk));
    if (copy.coverage.empty() || copy.coverage.is_complete()) continue;
    const Copy regular = make_regular_copy(volume, copy.disk, /*is_complete=*/false);
    if (copy.coverage == regular.coverage && copy.keep_through == regular.keep_through) continue;
    add_irregular_copy(copy, view);
  }
}

Volume decode_volume(const proto::VolumeView& view) {
  Volume volume{.id = VolumeId{view.volume()},
                .epoch = Epoch{view.epoch()},
                .primary = DiskId{view.primary()},
                .buddy = DiskId{view.buddy()},
                .start_sequence = view.start_sequence(),
                .size_bytes = view.size_bytes(),
                .name = view.name()};
  if (view.has_lineage()) volume.lineage = std::make_shared<const proto::Lineage>(view.lineage());
  volume.copies = {make_regular_copy(volume, volume.primary, view.is_primary_complete()),
                   make_regular_copy(volume, volume.buddy, view.is_buddy_complete())};
  for (const uint64_t disk : view.retained()) {
    volume.copies.push_back(make_regular_copy(volume, DiskId{disk}, /*is_complete=*/false));
  }
  for (const proto::CopyCoverage& irregular : view.irregular_copies()) {
    if (irregular.has_watermark_limit() && !is_bug_seeded("restore_forgets_unverified_copy")) {
      volume.copies.push_back({.disk = DiskId{irregular.disk()},
                               .restored_watermark_limit = irregular.watermark_limit()});
    } else if (irregular.is_lost() && !volume.is_member(DiskId{irregular.disk()}) &&
               !is_bug_seeded("restore_forgets_lost_copy")) {
      volume.copies.push_back({.disk = DiskId{irregular.disk()}});
    }
    const auto copy = std::ranges::find(volume.copies, DiskId{irregular.disk()}, &Copy::disk);
    if (copy == volume.copies.end()) continue;
    copy->coverage = decode_ranges(irregular.ranges());
    copy->keep_through = irregular.keep_through();
  }
  return volume;
}

}  // namespace buddy
