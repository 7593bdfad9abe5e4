#include "health/load_meter.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

constexpr double kSampleWeight = 0.25;
// A shared core counts as an M/M/1 queue whose jobs take this long.
constexpr Duration kTimeSlice = 1ms;
// A single pause is no saturation.
constexpr Duration kMaxLateness = 8 * kTimeSlice;

}  // namespace

LoadMeter::LoadMeter(Runtime& runtime, Duration interval, Duration first_delay,
                     std::function<void()> on_tick)
    : runtime_(runtime),
      interval_(interval),
      on_tick_(std::move(on_tick)),
      timer_(runtime.create_timer([this] { take_sample(); })) {
  start_timer(first_delay);
}

double LoadMeter::get_load() const {
  return std::max(utilization_, late_seconds_ / (late_seconds_ + to_seconds(kTimeSlice)));
}

void LoadMeter::start_timer(Duration delay) {
  deadline_ = runtime_.get_time() + delay;
  timer_->start(delay);
}

void LoadMeter::take_sample() {
  const MonotonicTime now = runtime_.get_time();
  const Duration elapsed = std::max<Duration>(now - std::exchange(sample_time_, now), 1ns);
  const Duration previous_busy_time = std::exchange(busy_time_, runtime_.get_busy_time());
  const double utilization = to_seconds(busy_time_ - previous_busy_time) / to_seconds(elapsed);
  const Duration lateness = std::clamp(now - deadline_, Duration::zero(), kMaxLateness);
  utilization_ += (std::clamp(utilization, 0.0, 1.0) - utilization_) * kSampleWeight;
  late_seconds_ += (to_seconds(lateness) - late_seconds_) * kSampleWeight;
  start_timer(interval_);
  if (on_tick_) on_tick_();
}

}  // namespace buddy
