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

// Without a test load.
struct Throughput {
  double operations_per_second = 0;
  double bytes_per_second = 0;
};

struct DeviceMeasurement {
  double service_seconds = 0;
  Throughput throughput;
  // The most that this device has carried earlier without being busy.
  Throughput proven_throughput;
};

struct ServerMeasurement {
  // Without a current report, the other fields are ignored.
  bool is_known = false;
  // It is rated, but no other server is compared with it.
  bool is_suspect = false;
  uint32_t zone_index = 0;
  uint32_t host_index = 0;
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
  std::optional<double> value;  // Unless it has no measurement.
  double peer_value = 0;
};

using ServerComparison = std::array<Comparison, kIndicatorCount>;  // By proto::Indicator.

Comparison rate_value(proto::Indicator indicator, double value, double peer_value);

// The device then has a queue so often that its latencies may show a limit of its throughput.
bool is_device_busy(const ServerMeasurement& server);

// The result has the order of `servers`.
std::vector<ServerComparison> compare_with_peers(std::span<const ServerMeasurement> servers);

}  // namespace buddy
