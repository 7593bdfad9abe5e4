#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"

namespace buddy {

// Whether the copy holds the volume's oldest data, so that completing it is a replay and not a
// full copy.
inline bool has_base_data(const Copy& copy) {
  return copy.coverage.contains(Sequence{1});
}

// Estimates the size of fills from what servers report. The estimates order and weight the work;
// no safety decision depends on them.
class CopySizes {
 public:
  // Avoids rehashing, which would delay the appends of a new leader.
  void reserve_volumes(size_t count) { volumes_.reserve(count); }
  void record_report(const Volume& volume, DiskId disk, const proto::CopyReport& report);
  void record_full_copy_progress(const Volume& volume, DiskId target, uint64_t added_bytes);
  void erase_volume(VolumeId volume) { volumes_.erase(volume); }

  // The block data that would make `target` complete. It need not have a copy yet.
  uint64_t estimate_missing_bytes(const Volume& volume, DiskId target) const;
  // The block data of the sequences in `ranges`, which exclude the volume's oldest data.
  uint64_t estimate_changed_bytes(const Volume& volume, const SequenceRanges& ranges) const;

 private:
  struct CopySize {
    DiskId disk{};
    uint64_t stored_bytes = 0;
    // The part that a full copy has brought, as far as this leader has seen it.
    uint64_t copied_bytes = 0;
  };

  struct VolumeSizes {
    Sequence last_sequence = 0;
    boost::container::small_vector<CopySize, 3> copies;
  };

  CopySize& add_copy(const Volume& volume, DiskId disk);
  const CopySize* find_copy(VolumeId volume, DiskId disk) const;
  uint64_t estimate_volume_bytes(const Volume& volume) const;

  boost::unordered_flat_map<VolumeId, VolumeSizes> volumes_;
};

}  // namespace buddy
