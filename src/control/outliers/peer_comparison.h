#pragma once

// Rates each server against its peers, as a pure function of one set of measurements. No constant
// says what is slow: a value counts only if it is several times that of the slowest ordinary peer,
// and that of the peers under like load.

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "rpc/control.pb.h"

namespace buddy {

inline constexpr size_t kIndicatorCount = proto::Indicator_ARRAYSIZE;

// One direction of a link.
struct LinkMeasurement {
  size_t peer_index = 0;
  double round_trip_seconds = 0;
  double segment_count = 0;
  double lost_segment_count = 0;
};

struct DeviceMeasurement {
  double service_seconds = 0;
  double operations_per_second = 0;  // Without a test load.
};

struct ServerMeasurement {
  // Without a current report, the other fields are ignored.
  bool is_known = false;
  // It is rated, but no other server is compared with it.
  bool is_suspect = false;
  uint32_t zone_index = 0;
  double load = 0;  // See rpc/load_unit.h.
  double event_loop_utilization = 0;
  DeviceMeasurement writes;
  DeviceMeasurement reads;
  std::vector<LinkMeasurement> links;
};

enum class Rating : uint8_t {
  // It has too few samples or peers, or its own load may explain the value.
  kUnknown,
  kNormal,
  // It deviates by over half of what makes an outlier.
  kBorderline,
  kOutlier,
};

struct Comparison {
  Rating rating = Rating::kUnknown;
  double value = 0;
  double peer_value = 0;
};

using ServerComparison = std::array<Comparison, kIndicatorCount>;  // By proto::Indicator.

// A larger group of slow servers is a hardware model or a common fault, and has no outliers.
size_t compute_max_outlier_count(size_t server_count);

// The result has the order of `servers`. It takes O(n log n) time in the servers and links.
std::vector<ServerComparison> compare_with_peers(std::span<const ServerMeasurement> servers);

}  // namespace buddy
