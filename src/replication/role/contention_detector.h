#pragma once

#include "common/units.h"
#include "rpc/client_messages.h"

namespace buddy {

// Tells whether a volume shares this disk with another active volume. Its client then keeps few
// bytes in flight, because they delay the other volume in every queue from the gateway to the
// device. See journal/data-path.md.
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
