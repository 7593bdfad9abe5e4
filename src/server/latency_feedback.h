#pragma once

#include "common/units.h"

namespace buddy {

// Decides what share of their leases the fills from and to this server may use, so that they do not
// delay its foreground writes. The share falls multiplicatively while the latency is above a
// threshold, and otherwise rises additively. If a decrease does not lower the latency, a probe at
// kMinShare measures how much of it has another cause, and the threshold is set above that.
class LatencyFeedback {
 public:
  static constexpr double kQuantile = 0.95;
  // Guarantees progress.
  static constexpr double kMinShare = 0.1;

  // Call about once a second with the kQuantile latency of that second's small writes, or zero if
  // there were too few samples.
  void observe(Duration latency, bool was_filling);

  double get_share() const { return probe_interval_count_ > 0 ? kMinShare : share_; }

 private:
  void update_baselines(Duration latency, bool was_filling);
  Duration get_threshold() const;
  void decrease_share(Duration latency);
  void finish_probe(Duration latency);

  double share_ = 1;
  // The latency without fills, so that hardware that is always slow does not throttle them.
  Duration idle_latency_{};
  // The latency that remained during the last probe.
  Duration residual_latency_{};
  // The highest share that exceeded the threshold since the last probe, or 0, and its latency.
  double reference_share_ = 0;
  Duration reference_latency_{};
  // The intervals that remain of the current probe.
  int probe_interval_count_ = 0;
};

}  // namespace buddy
