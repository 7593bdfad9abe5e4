#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace buddy {

// Visits all volumes of an event loop, one slice per iteration. The loop's latency, on which every
// timeout depends, is then independent of their number.
class VolumeSweep {
 public:
  static constexpr size_t kSliceCount = 1'024;

  // Visits up to kSliceCount volumes in ascending order, from `first`. Returns the next one, if
  // any.
  using SliceVisitor = std::function<std::optional<VolumeId>(VolumeId first)>;

  VolumeSweep(Runtime& runtime, SliceVisitor visit_slice);

  // Every volume is visited after this call, without pauses. The visitor may call it.
  void request_sweep();
  // Unless a sweep is running, visits the first slice now, and the others with pauses in between.
  void start_paced_sweep();
  bool is_running() const { return progress_.has_value(); }

 private:
  struct Progress {
    VolumeId next{};
    // A request has arrived at this volume, so the sweep wraps around and ends there.
    std::optional<VolumeId> wrapped_end;
    // Set after the wrap.
    std::optional<VolumeId> end;
    bool is_paced = false;
  };

  void run_slice();

  Runtime& runtime_;
  SliceVisitor visit_slice_;
  std::unique_ptr<Timer> timer_;
  std::optional<Progress> progress_;
  bool is_requested_ = false;
};

}  // namespace buddy
