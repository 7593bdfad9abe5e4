#pragma once

#include <array>
#include <cstdint>

#include "common/units.h"

namespace buddy {

// Learns from round trips how many bytes a path transfers in a given time.
//
// A request's transfer time is what its round trip exceeds that of a smaller request by. Queues and
// busy processors only lengthen a round trip, so the shortest one of each size counts. That works
// on a path of any length. See journal/decisions/heal-of-a-full-cell.md.
class RequestSizeLimit {
 public:
  // Also call it for requests without data, which show the path's own delay.
  void record_round_trip(uint64_t size_bytes, Duration round_trip);
  // 0 until requests of two sizes have been answered.
  uint64_t get_max_bytes(Duration max_transfer_time) const;

 private:
  struct SizeClass {
    // Of its fastest request.
    uint64_t size_bytes = 0;
    Duration round_trip = Duration::max();
    uint64_t sample_count = 0;
  };

  // For 0, 1, 2 to 3, 4 to 7, and more blocks.
  std::array<SizeClass, 5> size_classes_;
};

}  // namespace buddy
