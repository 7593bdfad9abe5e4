#pragma once

#include <functional>
#include <memory>

#include "runtime/runtime.h"

namespace buddy {

enum class LoadLevel : uint8_t {
  kIdle,       // There is no request to delay.
  kLight,      // Further work hardly lengthens a queue.
  kBusy,       // Further work delays requests.
  kSaturated,  // Further work could make replies so late that they cause failovers.
};

// `load` is the share of a resource that is in use.
constexpr LoadLevel classify_load(double load) {
  return load <= 0.25 ? LoadLevel::kLight : load <= 0.7 ? LoadLevel::kBusy : LoadLevel::kSaturated;
}

// Estimates how busy the processor of an event loop has been in about the last second. The loop's
// own time does not show the other processes on its core, but the lateness of its timers does.
class LoadMeter {
 public:
  // It takes a sample every `interval`, and then calls `on_tick`, so that the owner's periodic work
  // needs no wake-up of its own. The first sample is after `first_delay`.
  LoadMeter(Runtime& runtime, Duration interval, Duration first_delay,
            std::function<void()> on_tick = {});

  // From 0 to 1: of the loop itself, and with the other processes.
  double get_utilization() const { return utilization_; }
  double get_load() const;
  LoadLevel get_level() const { return classify_load(get_load()); }

 private:
  void start_timer(Duration delay);
  void take_sample();

  Runtime& runtime_;
  const Duration interval_;
  const std::function<void()> on_tick_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime deadline_{};
  MonotonicTime sample_time_ = runtime_.get_time();
  Duration busy_time_ = runtime_.get_busy_time();
  // Moving averages.
  double utilization_ = 0;
  double late_seconds_ = 0;
};

}  // namespace buddy
