#include "fleet/model_volume.h"

#include <algorithm>
#include <cmath>

namespace buddy::fleet {
namespace {

struct HeatClass {
  double block_share;
  double write_share;
};

// The hottest 1% of a working set takes 25% of the writes, and the hottest 10% takes 55%.
constexpr std::array<HeatClass, 3> kHeatClasses = {{{0.01, 0.25}, {0.09, 0.30}, {0.90, 0.45}}};

}  // namespace

ModelCopy* ModelVolume::find_copy(DiskId disk) {
  const auto copy = std::ranges::find(copies, disk, &ModelCopy::disk);
  return copy == copies.end() ? nullptr : &*copy;
}

double ModelVolume::count_changed_bytes(double write_count) const {
  double block_count = 0;
  for (const HeatClass& heat : kHeatClasses) {
    const double class_blocks = heat.block_share * working_set_blocks;
    block_count -= class_blocks * std::expm1(-write_count * heat.write_share / class_blocks);
  }
  return block_count * kBlockBytes;
}

uint64_t ModelVolume::get_stored_bytes(const ModelCopy& copy) const {
  if (copy.has_base_data) return size_bytes;
  const auto bytes =
      static_cast<uint64_t>(count_changed_bytes(copy.write_count) + copy.filled_bytes);
  return std::min(size_bytes, bytes / kBlockBytes * kBlockBytes);
}

double ModelVolume::count_range_bytes(SequenceRange range) const {
  const auto count_bytes_after = [&](Sequence sequence) {
    if (sequence == 0) return static_cast<double>(size_bytes);
    return count_changed_bytes(std::max(0.0, last_sequence - static_cast<double>(sequence)));
  };
  return count_bytes_after(range.after) - count_bytes_after(range.through);
}

void ModelVolume::advance_log(Duration now) {
  const double seconds = to_seconds(now - std::exchange(log_time, now));
  if (load == nullptr) return;
  last_sequence += writes_per_second * seconds;
  for (ModelCopy& copy : copies) {
    if (copy.disk == primary || copy.disk == buddy) copy.write_count += writes_per_second * seconds;
  }
}

}  // namespace buddy::fleet
