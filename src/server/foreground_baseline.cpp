#include "server/foreground_baseline.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace buddy {
namespace {

// The write p99 may rise to 5 ms or by 20%. The median gets less, since a queue raises the tail by
// more: a share of the headroom below kP99Target, or of the p99 itself if that allows more.
constexpr Duration kP99Target = 4500us;
constexpr double kHeadroomShare = 0.2;
constexpr double kP99Share = 0.1;

// Re-copy always gets this share of the foreground's write rate. It lengthens a queue little even
// at 70% use, and it replays an outage in about 25 times its duration.
constexpr double kMinWriteRateShare = 0.04;
constexpr double kWriteRateIntervalCount = 4;
// Fills within this factor of their floor are starved.
constexpr uint64_t kStarvationFactor = 2;

constexpr uint64_t kMinGroupSampleCount = 50;
constexpr size_t kGroupCount = 240;
// Most groups are too short to contain the events that set the p99 of a longer period.
constexpr double kP99Quantile = 0.8;
// Only one starved group in this many counts, so that a boot storm does not become the baseline.
constexpr uint64_t kStarvedGroupStride = 3;

Duration compute_allowed_delay(Duration p99) {
  return from_seconds(
      std::max(kHeadroomShare * to_seconds(kP99Target - p99), kP99Share * to_seconds(p99)));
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

ForegroundBaseline::ForegroundBaseline() : limits_{.allowed_delay = compute_allowed_delay(0s)} {}

void ForegroundBaseline::observe_interval(const Interval& interval) {
  write_rate_ +=
      (static_cast<double>(interval.written_bytes) - write_rate_) / kWriteRateIntervalCount;
  const size_t flow_count = std::max<size_t>(interval.flow_count, 1);
  limits_.min_bytes_per_second =
      std::max(static_cast<uint64_t>(kMinWriteRateShare * write_rate_) / flow_count,
               BackgroundWindow::kMinBytesPerSecond);
  // Delays that remain while the fills are starved have another cause, which may last.
  const bool is_starved =
      interval.fill_bytes > 0 &&
      interval.fill_bytes <= kStarvationFactor * flow_count * limits_.min_bytes_per_second;
  if (is_starved || (interval.fill_bytes == 0 && !interval.is_recovering)) {
    learn_delays(interval.delays, is_starved);
  }
}

void ForegroundBaseline::learn_delays(const LatencyHistogram& delays, bool is_starved) {
  unfinished_group_.merge(delays);
  if (unfinished_group_.get_count() < kMinGroupSampleCount) return;
  const LatencyHistogram group = std::exchange(unfinished_group_, {});
  if (is_starved && starved_group_count_++ % kStarvedGroupStride != 0) return;
  limits_.base_delay = append_to_history(medians_, group.get_quantile(0.5), 0.5);
  limits_.allowed_delay =
      compute_allowed_delay(append_to_history(p99s_, group.get_quantile(0.99), kP99Quantile));
}

}  // namespace buddy
