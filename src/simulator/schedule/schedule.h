#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/result.h"
#include "common/units.h"

namespace buddy {

struct ScheduleResult {
  Result<> verdict;
  uint64_t trace_hash = 0;
  Duration longest_stall{};
  // What the schedule exercised, by name.
  std::map<std::string, uint64_t, std::less<>> counters;
};

// Builds the cluster that `seed` selects, runs a workload under faults, repairs them, and requires
// convergence. With `is_verbose`, prints every fault, log record and message on standard output.
ScheduleResult run_schedule(uint64_t seed, bool is_verbose = false);

}  // namespace buddy
