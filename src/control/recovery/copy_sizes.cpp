#include "control/recovery/copy_sizes.h"

#include <algorithm>
#include <optional>

#include <boost/range/algorithm_ext/erase.hpp>

#include "common/units.h"

namespace buddy {

void CopySizes::record_report(const Volume& volume, DiskId disk, const proto::CopyReport& report) {
  add_copy(volume, disk).stored_bytes =
      std::min(report.stored_bytes(), volume.get_reserved_bytes());
  if (disk == volume.primary) volumes_[volume.id].last_sequence = report.last_sequence();
}

void CopySizes::record_full_copy_progress(const Volume& volume, DiskId target,
                                          uint64_t added_bytes) {
  add_copy(volume, target).copied_bytes += added_bytes;
}

uint64_t CopySizes::estimate_missing_bytes(const Volume& volume, DiskId target) const {
  const Copy* copy = volume.find_copy(target);
  if (copy != nullptr && has_base_data(*copy)) {
    return estimate_changed_bytes(volume, SequenceRanges::make_complete().subtract(copy->coverage));
  }
  const CopySize* size = copy != nullptr ? find_copy(volume.id, target) : nullptr;
  return subtract_saturating(
      estimate_volume_bytes(volume),
      size != nullptr ? std::max(size->stored_bytes, size->copied_bytes) : 0);
}

// A buddy that joined empty stores exactly the distinct blocks that changed while it was a member.
// Without its report, each log entry counts as one block.
uint64_t CopySizes::estimate_changed_bytes(const Volume& volume,
                                           const SequenceRanges& ranges) const {
  const auto entry = volumes_.find(volume.id);
  const Sequence last_sequence = entry == volumes_.end() ? 0 : entry->second.last_sequence;
  SequenceRanges unreported =
      ranges.intersect({{0, std::max(last_sequence, volume.start_sequence)}});
  uint64_t bytes = 0;
  for (const Copy& copy : volume.copies) {
    const CopySize* size = find_copy(volume.id, copy.disk);
    if (has_base_data(copy) || size == nullptr || size->stored_bytes <= size->copied_bytes)
      continue;
    if (copy.coverage.intersect(ranges).empty()) continue;
    bytes += size->stored_bytes - size->copied_bytes;
    unreported = unreported.subtract(copy.coverage);
  }
  for (const SequenceRange& range : unreported.get_ranges()) {
    bytes += std::min(range.through - range.after, kMaxVolumeBlocks) * kBlockBytes;
  }
  return std::min(bytes, estimate_volume_bytes(volume));
}

CopySizes::CopySize& CopySizes::add_copy(const Volume& volume, DiskId disk) {
  auto& copies = volumes_[volume.id].copies;
  boost::remove_erase_if(copies,
                         [&](const CopySize& size) { return !volume.find_copy(size.disk); });
  const auto size = std::ranges::find(copies, disk, &CopySize::disk);
  return size != copies.end() ? *size : copies.emplace_back(CopySize{.disk = disk});
}

const CopySizes::CopySize* CopySizes::find_copy(VolumeId volume, DiskId disk) const {
  const auto entry = volumes_.find(volume);
  if (entry == volumes_.end()) return nullptr;
  const auto& copies = entry->second.copies;
  const auto size = std::ranges::find(copies, disk, &CopySize::disk);
  return size != copies.end() ? &*size : nullptr;
}

uint64_t CopySizes::estimate_volume_bytes(const Volume& volume) const {
  uint64_t bytes = 0;
  bool has_base_report = false;
  for (const Copy& copy : volume.copies) {
    const CopySize* size = find_copy(volume.id, copy.disk);
    if (size == nullptr) continue;
    bytes = std::max(bytes, size->stored_bytes);
    has_base_report |= has_base_data(copy);
  }
  return has_base_report ? bytes : volume.get_reserved_bytes();
}

}  // namespace buddy
