#pragma once

#include <algorithm>

#include "common/units.h"

namespace buddy {

// Decides whether an event loop polls before it blocks. Polling saves a wake-up, which dominates
// the latency of a single outstanding request. It would only waste CPU time when events are rare or
// arrive in batches, so it needs both short waits and few bytes per wait.
// See journal/event-loop.md.
class PollingPolicy {
 public:
  // Records one wait and the socket traffic since the previous one.
  void record_wait(Duration wait_duration, uint64_t transferred_bytes) {
    mean_wait_ += (std::min(wait_duration, kMaxSampleWait) - mean_wait_) / kSmoothingDivisor;
    const auto sample_bytes = static_cast<int64_t>(std::min(transferred_bytes, kMaxSampleBytes));
    mean_bytes_ += (sample_bytes - mean_bytes_) / kSmoothingDivisor;
  }

  Duration get_polling_duration() const {
    const bool is_latency_bound = mean_wait_ < kMaxMeanWait && mean_bytes_ < kMaxMeanBytes;
    return is_latency_bound ? kPollingDuration : Duration::zero();
  }

 private:
  static constexpr Duration kPollingDuration = 400us;
  static constexpr Duration kMaxMeanWait = 250us;
  static constexpr int64_t kMaxMeanBytes = 6 * kKiB;
  static constexpr Duration kMaxSampleWait = 2ms;
  static constexpr uint64_t kMaxSampleBytes = 256 * kKiB;
  static constexpr int64_t kSmoothingDivisor = 32;

  Duration mean_wait_ = kMaxSampleWait;
  int64_t mean_bytes_ = 0;
};

}  // namespace buddy
