#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "fleet/load_model.h"

namespace buddy::fleet {

// The latency of writes whose exponentially distributed delays have different means.
class LatencyMixture {
 public:
  void add_writes(double mean_delay_seconds, double write_count) {
    const double position = kBucketsPerOctave * std::log2(mean_delay_seconds / kMinDelaySeconds);
    write_counts_[std::lround(std::clamp(position, 0.0, kBucketCount - 1.0))] += write_count;
    total_count_ += write_count;
  }

  // 0 without writes.
  double get_quantile_seconds(double quantile) const {
    if (total_count_ < 1) return 0;
    double low = kMinDelaySeconds;
    double high = 1e6;
    while (high > low * 1.001) {
      const double middle = std::sqrt(low * high);
      (count_writes_above(middle) > (1 - quantile) * total_count_ ? low : high) = middle;
    }
    return LoadModel::kBaseLatencySeconds + high;
  }

 private:
  static constexpr double kMinDelaySeconds = 1e-4;
  static constexpr double kBucketsPerOctave = 16;
  static constexpr size_t kBucketCount = 400;

  double count_writes_above(double delay_seconds) const {
    double count = 0;
    for (size_t index = 0; index < kBucketCount; ++index) {
      if (write_counts_[index] == 0) continue;
      const double mean =
          kMinDelaySeconds * std::exp2(static_cast<double>(index) / kBucketsPerOctave);
      count += write_counts_[index] * std::exp(-delay_seconds / mean);
    }
    return count;
  }

  std::array<double, kBucketCount> write_counts_{};
  double total_count_ = 0;
};

}  // namespace buddy::fleet
