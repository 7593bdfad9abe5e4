#pragma once

#include "common/identifiers.h"
#include "common/units.h"

namespace buddy {

// Tells whether a volume shares a disk or a client with another active volume. Only then is a short
// queue worth any throughput.
class ContentionDetector {
 public:
  static constexpr Duration kActivityTimeout = 1s;

  void record_activity(VolumeId volume, MonotonicTime now) {
    if (volume != latest_.volume) previous_ = latest_;
    latest_ = {volume, now + kActivityTimeout};
  }

  bool is_contended(VolumeId volume, MonotonicTime now) const {
    return now < (volume == latest_.volume ? previous_ : latest_).expiry;
  }

  bool has_several_volumes(MonotonicTime now) const { return now < previous_.expiry; }

 private:
  struct Activity {
    VolumeId volume{};
    MonotonicTime expiry = MonotonicTime::min();
  };

  // The two most recently active volumes.
  Activity latest_;
  Activity previous_;
};

}  // namespace buddy
