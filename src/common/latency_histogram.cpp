#include "common/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace buddy {
namespace {

constexpr uint64_t kBucketsPerOctave = 16;

}  // namespace

Duration LatencyHistogram::get_upper_bound(size_t bucket_index) {
  const uint64_t shift = std::max<uint64_t>(bucket_index / kBucketsPerOctave, 1) - 1;
  return std::chrono::microseconds((bucket_index - shift * kBucketsPerOctave + 1) << shift);
}

void LatencyHistogram::record(Duration latency) {
  const uint64_t microseconds = std::max<int64_t>(latency / 1us, 0);
  const uint64_t shift = std::bit_width(microseconds / (2 * kBucketsPerOctave));
  add_to_bucket(std::min(shift * kBucketsPerOctave + (microseconds >> shift), kBucketCount - 1), 1);
}

void LatencyHistogram::add_to_bucket(size_t bucket_index, uint64_t count) {
  if (bucket_index >= kBucketCount) return;
  buckets_[bucket_index] += count;
  count_ += count;
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) add_to_bucket(index, other.buckets_[index]);
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const auto rank = std::max<uint64_t>(std::ceil(quantile * static_cast<double>(count_)), 1);
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) return get_upper_bound(index);
  }
  return Duration::zero();
}

}  // namespace buddy
