#include "server/latency_feedback.h"

#include <algorithm>

namespace buddy {
namespace {

constexpr Duration kMinThreshold = 4ms;
constexpr double kDecreaseFactor = 0.7;
constexpr double kIncreaseStep = 0.1;
// A decrease to this part of the reference share should lower the latency by at least a tenth.
constexpr double kSignificantShareRatio = 0.75;
// The first interval drains the queues, and the second is measured.
constexpr int kProbeIntervalCount = 2;

}  // namespace

void LatencyFeedback::observe(Duration latency, bool was_filling) {
  update_baselines(latency, was_filling);
  if (probe_interval_count_ > 0) {
    if (--probe_interval_count_ == 0) finish_probe(latency);
  } else if (was_filling && latency > get_threshold()) {
    decrease_share(latency);
  } else {
    share_ = std::min(share_ + kIncreaseStep, 1.0);
  }
}

void LatencyFeedback::update_baselines(Duration latency, bool was_filling) {
  if (latency == Duration::zero()) return;
  if (!was_filling) {
    idle_latency_ += (latency - idle_latency_) / (idle_latency_ == Duration::zero() ? 1 : 16);
  }
  if (latency < residual_latency_) residual_latency_ += (latency - residual_latency_) / 64;
}

Duration LatencyFeedback::get_threshold() const {
  return std::max({kMinThreshold, 2 * idle_latency_, 2 * residual_latency_});
}

void LatencyFeedback::decrease_share(Duration latency) {
  const bool is_decrease_ineffective =
      share_ <= kSignificantShareRatio * reference_share_ && latency >= reference_latency_ * 9 / 10;
  if (is_decrease_ineffective || share_ <= kMinShare) {
    probe_interval_count_ = kProbeIntervalCount;
    if (!is_decrease_ineffective) reference_latency_ = latency;
  } else if (share_ >= reference_share_) {
    reference_share_ = share_;
    reference_latency_ = latency;
  }
  share_ = std::max(share_ * kDecreaseFactor, kMinShare);
}

void LatencyFeedback::finish_probe(Duration latency) {
  residual_latency_ = latency;
  if (reference_latency_ <= get_threshold()) share_ = 1;
  reference_share_ = 0;
}

}  // namespace buddy
