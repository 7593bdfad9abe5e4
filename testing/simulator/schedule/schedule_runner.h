#pragma once

#include <cstdint>

#include "common/result.h"
#include "simulator/schedule/schedule.h"

namespace buddy {

struct ScheduleRange {
  uint64_t first_seed = 1;
  uint64_t count = 1;
  uint32_t job_count = 1;
  ScheduleOptions options;
  // Starts no further schedule after a failure.
  bool stops_at_failure = false;
};

// Runs the schedules in child processes, so that an abort or a hang fails only its own seed. Prints
// each failure with the command that reproduces it, then a summary. Fails if any schedule does.
Result<> run_schedules(const ScheduleRange& range);

}  // namespace buddy
