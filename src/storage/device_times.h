#pragma once

#include <cstdint>

#include "common/units.h"

namespace buddy {

// Sums over a device's finished operations of one kind.
struct OperationTimes {
  uint64_t count = 0;
  uint64_t test_count = 0;  // Those of Store::start_test_operation.
  uint64_t size_bytes = 0;
  Duration latency{};
  // Each latency, divided by the depth of the device's queue at the start of that operation. So
  // a longer queue does not raise it.
  Duration service_time{};
};

struct DeviceTimes {
  OperationTimes reads;
  OperationTimes durable_writes;
};

}  // namespace buddy
