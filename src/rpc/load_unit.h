#pragma once

// A load is the cost of requests per second. It stands for links, disks and processors alike.

#include <cstdint>

#include "common/units.h"

namespace buddy {

// A request's messages and its disk operation take about as long as 8 KiB of data.
constexpr uint64_t compute_request_cost(uint64_t size_bytes) {
  return size_bytes + 8 * kKiB;
}

}  // namespace buddy
