#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "bench/verified_volume.h"

namespace buddy {

using VerifiedVolumes = std::vector<std::unique_ptr<VerifiedVolume>>;

// Prefills or verifies ranges of many volumes, with a bounded number of outstanding requests.
class VolumeSweep {
 public:
  using RangeSelector = std::function<std::vector<SectorRange>(VerifiedVolume&)>;

  // If no request completes for `timeout`, it stops and counts the outstanding ones as unfinished.
  // on_finished runs from a timer.
  VolumeSweep(Runtime& runtime, VerifiedVolumes& volumes, RequestKind kind,
              RangeSelector select_ranges, Duration timeout, std::function<void()> on_finished);

 private:
  void submit_requests();
  // Moves to the next volume with remaining ranges. Returns false after the last.
  bool find_remaining_range();
  void finish_sweep();

  VerifiedVolumes& volumes_;
  RequestKind kind_;
  RangeSelector select_ranges_;
  Duration timeout_;
  std::function<void()> on_finished_;
  size_t next_volume_index_ = 0;
  VerifiedVolume* volume_ = nullptr;
  std::vector<SectorRange> remaining_ranges_;  // Descending.
  size_t outstanding_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
