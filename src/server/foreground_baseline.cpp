#include "server/foreground_baseline.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace buddy {
namespace {

// The write p99 may rise by 20% or by 1 ms. Half of that or less is left for the noise of a window.
constexpr double kP99Share = 0.1;
constexpr Duration kMinAllowedDelay = 250us;
// The median may rise by that time too, but by at most this share: a queue multiplies the tail.
constexpr double kMedianShare = 0.25;
// A longer median is an overload, in which background work must yield before the clients' windows.
constexpr Duration kMaxBaseDelay = 20ms;

constexpr uint64_t kMinGroupSampleCount = 50;
constexpr size_t kGroupCount = 240;
// On real hosts the p99 of a second varies severalfold, so the median one would often be exceeded.
constexpr double kP99Quantile = 0.8;

// A median does not show every tail. So the limits shrink while more than kMaxLateShare of the
// writes exceed the usual p99 by its margin.
constexpr double kMaxLateShare = 0.01;
constexpr double kScaleStep = 0.03;
constexpr double kMaxDecreaseSteps = 5;
constexpr double kMinScale = 0.4;

double compute_late_share(const LatencyHistogram& latencies, Duration limit) {
  uint64_t late_count = 0;
  for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    if (LatencyHistogram::get_upper_bound(index) > limit) late_count += latencies.get_bucket(index);
  }
  return static_cast<double>(late_count) /
         static_cast<double>(std::max<uint64_t>(latencies.get_count(), 1));
}

// Returns the new `quantile` of `history`, which neither a stall nor a burst moves.
Duration append_to_history(std::deque<Duration>& history, Duration value, double quantile) {
  if (history.size() == kGroupCount) history.pop_front();
  history.push_back(value);
  std::vector<Duration> values(history.begin(), history.end());
  const auto element =
      values.begin() + std::lround(quantile * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, element);
  return *element;
}

}  // namespace

ForegroundBaseline::ForegroundBaseline() : limits_{.allowed_delay = kMinAllowedDelay} {}

void ForegroundBaseline::record_latencies(const LatencyHistogram& latencies, Phase phase) {
  if (phase != Phase::kFilling) unfinished_group_.merge(latencies);
  if (unfinished_group_.get_count() >= kMinGroupSampleCount) {
    const LatencyHistogram group = std::exchange(unfinished_group_, {});
    median_ = append_to_history(medians_, group.get_quantile(0.5), 0.5);
    p99_ = append_to_history(p99s_, group.get_quantile(0.99), kP99Quantile);
  }
  if (medians_.empty()) return;
  const Duration p99_margin =
      std::max(from_seconds(kP99Share * to_seconds(p99_)), kMinAllowedDelay);
  const Duration base_delay = std::min(median_, kMaxBaseDelay);
  const Duration allowed_delay =
      std::clamp(from_seconds(kMedianShare * to_seconds(base_delay)), kMinAllowedDelay, p99_margin);
  const double late_share = compute_late_share(latencies, p99_ + p99_margin);
  const double step_count = phase == Phase::kOutage
                                ? -kMaxDecreaseSteps
                                : std::max(1 - late_share / kMaxLateShare, -kMaxDecreaseSteps);
  scale_ = std::clamp(scale_ + step_count * kScaleStep, kMinScale, 1.0);
  limits_.base_delay = from_seconds(scale_ * to_seconds(base_delay));
  limits_.allowed_delay = from_seconds(scale_ * to_seconds(allowed_delay));
}

}  // namespace buddy
