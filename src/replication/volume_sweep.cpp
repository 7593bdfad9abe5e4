#include "replication/volume_sweep.h"

#include <algorithm>
#include <utility>

#include "rpc/timing.h"

namespace buddy {
namespace {

// A paced sweep takes at most a quarter of the loop's time.
constexpr int kPauseFactor = 3;

}  // namespace

VolumeSweep::VolumeSweep(Runtime& runtime, SliceVisitor visit_slice)
    : runtime_(runtime),
      visit_slice_(std::move(visit_slice)),
      timer_(runtime.create_timer([this] { run_slice(); })) {}

void VolumeSweep::request_sweep() {
  is_requested_ = true;
  timer_->start(0s);
}

void VolumeSweep::start_paced_sweep() {
  if (progress_) return;
  progress_ = {.is_paced = true};
  run_slice();
}

void VolumeSweep::run_slice() {
  if (std::exchange(is_requested_, false)) {
    // It continues instead of restarting, so that frequent requests starve no volume.
    const VolumeId next = progress_ ? progress_->next : VolumeId{};
    progress_ = {.next = next};
    if (next != VolumeId{}) progress_->wrapped_end = next;
  }
  if (!progress_) return;

  const MonotonicTime start_time = runtime_.get_time();
  const std::optional<VolumeId> next = visit_slice_(progress_->next);
  if (next && (!progress_->end || *next < *progress_->end)) {
    progress_->next = *next;
  } else if (progress_->wrapped_end) {
    progress_ = {.end = progress_->wrapped_end};
  } else {
    return progress_.reset();
  }
  // The limit applies after a pause of the process.
  const Duration pause =
      std::min(kPauseFactor * (runtime_.get_time() - start_time), kHeartbeatInterval);
  timer_->start(progress_->is_paced && !is_requested_ ? pause : 0s);
}

}  // namespace buddy
