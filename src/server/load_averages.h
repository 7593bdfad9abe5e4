#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/identifiers.h"
#include "common/units.h"

namespace buddy {

// The foreground load of a disk and the write load of each of its volumes, in the unit of
// rpc/load_unit.h. They are exponential averages over about two minutes, because a few seconds
// would mostly show bursts. Before that time has passed, they cover the time since `start_time`.
class LoadAverages {
 public:
  explicit LoadAverages(MonotonicTime start_time) : decay_time_(start_time) {}

  void record_read(uint64_t size_bytes);
  // A client's write, or a primary's append.
  void record_write(VolumeId volume, uint64_t size_bytes);
  // Call about once a second.
  void apply_decay(MonotonicTime now);

  uint64_t get_disk_load(MonotonicTime now) const { return compute_load(disk_sum_, now); }
  uint64_t get_write_load(VolumeId volume, MonotonicTime now) const;

 private:
  uint64_t compute_load(double sum, MonotonicTime now) const;

  double disk_sum_ = 0;
  // Only the volumes with recent writes.
  boost::unordered_flat_map<VolumeId, double> write_sums_;
  // The time until decay_time_, which has decayed like the sums.
  double decayed_seconds_ = 0;
  MonotonicTime decay_time_;
};

}  // namespace buddy
