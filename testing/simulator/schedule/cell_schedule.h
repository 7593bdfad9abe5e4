#pragma once

#include "simulator/schedule/schedule.h"

namespace buddy {

// Like run_schedule, with ScheduleOptions::cell_count cells in one world. Faults hit a random
// subset of the cells while all compete for a few names, and one cell may then be restored.
ScheduleResult run_cell_schedule(uint64_t seed, const ScheduleOptions& schedule_options);

}  // namespace buddy
