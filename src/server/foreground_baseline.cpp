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

// The mean may rise by this share of its distance from the p99. A queue raises the p99 about ten
// times as much as the mean.
constexpr double kMeanMarginShare = 0.03;
constexpr Duration kMinMeanMargin = 25us;
// The growth at the usual mean. It falls by this much for each margin that the mean is higher.
constexpr double kCeilingGrowthPerSecond = 0.25;
constexpr double kMaxCeilingGrowthPerSecond = 1;
// Of the bytes that the foreground writes. At the calm rate, a replay takes about as long as the
// outage of a zone. The floor adds less load than a primary that returns removes.
constexpr double kCalmShare = 0.35;
constexpr double kReplayFloorShare = 0.2;
constexpr double kRateGain = 1.0 / 32;

constexpr uint64_t kMinGroupSampleCount = 50;
constexpr size_t kGroupCount = 240;
// On real hosts the tail of a second varies severalfold, so the median one would often be exceeded.
constexpr double kTailQuantile = 0.8;

// Each counts as at most `limit`, so that one stall does not dominate.
Duration sum_latencies(const LatencyHistogram& latencies, Duration limit) {
  Duration sum{};
  for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    sum += std::min(LatencyHistogram::get_upper_bound(index), limit) * latencies.get_bucket(index);
  }
  return sum;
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

uint64_t ForegroundBaseline::get_replay_floor() const {
  return static_cast<uint64_t>(kReplayFloorShare * bytes_per_second_);
}

void ForegroundBaseline::record_interval(const LatencyHistogram& latencies, uint64_t total_bytes,
                                         bool is_filling) {
  const auto added_bytes =
      static_cast<double>(total_bytes - std::exchange(total_bytes_, total_bytes));
  if (!is_filling) {
    bytes_per_second_ += kRateGain * (added_bytes - bytes_per_second_);
    unfinished_group_.merge(latencies);
  }
  if (unfinished_group_.get_count() >= kMinGroupSampleCount) {
    const LatencyHistogram group = std::exchange(unfinished_group_, {});
    median_ = append_to_history(medians_, group.get_quantile(0.5), 0.5);
    p99_ = append_to_history(p99s_, group.get_quantile(0.99), kTailQuantile);
    mean_ =
        append_to_history(means_, sum_latencies(group, p99_) / group.get_count(), kTailQuantile);
  }
  if (medians_.empty()) return;
  const Duration p99_margin =
      std::max(from_seconds(kP99Share * to_seconds(p99_)), kMinAllowedDelay);
  limits_.base_delay = std::min(median_, kMaxBaseDelay);
  limits_.allowed_delay = std::clamp(from_seconds(kMedianShare * to_seconds(limits_.base_delay)),
                                     kMinAllowedDelay, p99_margin);
  // A few samples cannot show much excess.
  const auto count = static_cast<double>(latencies.get_count());
  const double excess_seconds =
      (to_seconds(sum_latencies(latencies, p99_)) - count * to_seconds(mean_)) /
      std::max<double>(count, kMinGroupSampleCount);
  const double margin_seconds =
      std::max(kMeanMarginShare * to_seconds(p99_ - mean_), to_seconds(kMinMeanMargin));
  limits_.ceiling_growth_per_second =
      std::clamp(kCeilingGrowthPerSecond * (1 - excess_seconds / margin_seconds),
                 -kMaxCeilingGrowthPerSecond, kMaxCeilingGrowthPerSecond);
  limits_.calm_bytes_per_second = static_cast<uint64_t>(kCalmShare * bytes_per_second_);
}

}  // namespace buddy
