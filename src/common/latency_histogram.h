#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/units.h"

namespace buddy {

// Fixed logarithmic buckets from 1 microsecond to over an hour, each at most 1/16 wide, so that
// histograms from different processes merge exactly.
class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 480;

  static Duration get_upper_bound(size_t bucket_index);

  void record(Duration latency);
  // Ignores a bucket_index of kBucketCount or more.
  void add_to_bucket(size_t bucket_index, uint64_t count);
  void merge(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  uint64_t get_bucket(size_t bucket_index) const { return buckets_[bucket_index]; }
  // The upper bound of the bucket that holds `quantile` (0 to 1), or zero without samples.
  Duration get_quantile(double quantile) const;

 private:
  std::array<uint64_t, kBucketCount> buckets_{};
  uint64_t count_ = 0;
};

}  // namespace buddy
