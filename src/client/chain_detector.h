#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace buddy {

// Decides whether the event loops on a volume's path poll. That takes a core each and saves their
// wake-ups, so it pays only for a chain: a guest that sends its next small request as soon as one
// has finished. In a deep queue, the loops have work anyway. See
// journal/decisions/request-costs.md.
class ChainDetector {
 public:
  // `outstanding_count` excludes this request. Returns whether it belongs to a chain.
  bool record_request(MonotonicTime now, uint64_t size_bytes, size_t outstanding_count) {
    const Duration interval = std::min(now - std::exchange(request_time_, now), kMaxSampleInterval);
    const bool is_dependent = now < dependence_deadline_ && size_bytes <= kMaxSizeBytes;
    chain_share_ +=
        ((is_dependent ? 1 : 0) - chain_share_) * to_seconds(interval) / to_seconds(kSmoothingTime);
    depth_ = static_cast<int64_t>(outstanding_count);
    if (depth_ >= kMaxDepth) chain_share_ = 0;
    return chain_share_ > kMinChainShare;
  }

  void record_reply(MonotonicTime now, Duration latency) {
    // Concurrent requests travel as a group, and each waits for the work on the others.
    if (latency < kMaxLatency + depth_ * kLatencyPerRequest)
      dependence_deadline_ = now + kMaxGap + depth_ * kGapPerRequest;
  }

 private:
  static constexpr int64_t kMaxDepth = 64;
  // Beyond these, the wake-ups are a small part of a request's time.
  static constexpr uint64_t kMaxSizeBytes = 256 * kKiB;
  static constexpr Duration kMaxLatency = 1500us;
  static constexpr Duration kLatencyPerRequest = 50us;
  // From a reply to the request that has waited for it.
  static constexpr Duration kMaxGap = 250us;
  static constexpr Duration kGapPerRequest = 20us;
  // Longer than the burst with which a paced guest catches up after a slow request.
  static constexpr Duration kSmoothingTime = 20ms;
  static constexpr Duration kMaxSampleInterval = 1ms;
  static constexpr double kMinChainShare = 0.7;

  MonotonicTime request_time_{};
  MonotonicTime dependence_deadline_{};
  int64_t depth_ = 0;       // At the latest request.
  double chain_share_ = 0;  // Of the recent time.
};

}  // namespace buddy
