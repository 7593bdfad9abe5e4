#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace buddy {

// Decides whether the event loops on a volume's path poll. That takes a core each and saves their
// wake-ups, so it pays only for a chain: a guest that sends its next small request as soon as one
// of a few has finished. See journal/request-costs.md.
class ChainDetector {
 public:
  // `outstanding_count` excludes this request. Returns whether it belongs to a chain.
  bool record_request(MonotonicTime now, uint64_t size_bytes, size_t outstanding_count) {
    const Duration interval = std::min(now - std::exchange(request_time_, now), kMaxSampleInterval);
    const bool is_dependent = now < dependence_deadline_ && size_bytes <= kMaxSizeBytes;
    chain_share_ +=
        ((is_dependent ? 1 : 0) - chain_share_) * to_seconds(interval) / to_seconds(kSmoothingTime);
    if (outstanding_count >= kMaxDepth) chain_share_ = 0;
    return chain_share_ > kMinChainShare;
  }

  void record_reply(MonotonicTime now, Duration latency) {
    if (latency < kMaxLatency) dependence_deadline_ = now + kMaxGap;
  }

 private:
  static constexpr size_t kMaxDepth = 8;
  // Beyond these, the wake-ups are a small part of a request's time.
  static constexpr uint64_t kMaxSizeBytes = 256 * kKiB;
  static constexpr Duration kMaxLatency = 1500us;
  // From a reply to the request that has waited for it.
  static constexpr Duration kMaxGap = 250us;
  // Longer than the burst with which a paced guest catches up after a slow request.
  static constexpr Duration kSmoothingTime = 20ms;
  static constexpr Duration kMaxSampleInterval = 1ms;
  static constexpr double kMinChainShare = 0.7;

  MonotonicTime request_time_{};
  MonotonicTime dependence_deadline_{};
  double chain_share_ = 0;  // Of the recent time.
};

}  // namespace buddy
