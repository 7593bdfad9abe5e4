#pragma once

#include <algorithm>

#include "common/units.h"
#include "runtime/runtime.h"

namespace buddy::storage {

// Depths count operations, and a long one as several.
inline constexpr uint64_t kMinBackgroundDepth = 2;
inline constexpr uint64_t kMaxBackgroundDepth = 48;

// Finds the depth up to which a device serves background operations in parallel. Beyond it they
// finish no sooner, and form a queue in which the log's writes wait.
// See journal/decisions/background-depth.md.
class BackgroundLimit {
 public:
  // Of an operation that started while no background operation was running.
  void record_unloaded_latency(uint64_t size_bytes, Duration latency) {
    if (size_bytes > kMaxSampleBytes) return;
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    unloaded_latency_ += (latency - unloaded_latency_) / sample_count_;
  }

  // Of a background read. Call it before record_background_latency.
  void record_read_latency(uint64_t start_depth, uint64_t size_bytes, Duration latency) {
    if (start_depth > kMinBackgroundDepth || size_bytes > kMaxSampleBytes) return;
    read_sample_count_ = std::min(read_sample_count_ + 1, kMaxSampleCount);
    read_latency_ += (latency - read_latency_) / read_sample_count_;
  }
  // `start_depth` includes the operation itself.
  void record_background_latency(uint64_t start_depth, Duration latency, bool is_read = false) {
    // Continuous background work leaves no unloaded samples, and the device may become slower.
    if (start_depth <= kMinBackgroundDepth)
      unloaded_latency_ += (latency - unloaded_latency_) / kLoadedSampleCount;
    const Duration max_latency =
        std::max(2 * unloaded_latency_, is_read ? read_latency_ * 3 / 2 : Duration::zero());
    if (latency > max_latency + kToleratedDelay) {
      depth_ = std::max(std::min(depth_, start_depth) - 1, kMinBackgroundDepth);
    } else if (start_depth >= depth_) {
      depth_ = std::min(depth_ + 1, kMaxBackgroundDepth);
    }
  }

  uint64_t get_depth() const { return depth_; }

 private:
  static constexpr uint64_t kMaxSampleBytes = 16 * kKiB;
  static constexpr int kMaxSampleCount = 32;
  static constexpr int kLoadedSampleCount = 1024;
  static constexpr Duration kToleratedDelay = 1ms;

  // It includes the waits behind this store's requests and those of the device's other users.
  Duration unloaded_latency_{};
  int sample_count_ = 0;
  // Of small reads at the minimum depth. A device with a write cache reads far slower than it
  // writes.
  Duration read_latency_{};
  int read_sample_count_ = 0;
  uint64_t depth_ = kMaxBackgroundDepth;
};

}  // namespace buddy::storage
