#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/history/history.h"

namespace buddy {

struct HistoryVerdict {
  uint64_t record_count = 0;
  // Sector ranges whose history is not linearizable, and descriptions of the first few.
  uint64_t violation_count = 0;
  std::vector<std::string> examples;
};

// Checks that each sector is a linearizable register, from real-time order alone. A stamp from a
// run that wrote nothing in `records` counts as the initial value. The records of one volume need
// a common clock.
HistoryVerdict check_history(std::vector<HistoryRecord> records);

}  // namespace buddy
