#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/result.h"
#include "common/units.h"
#include "rpc/admin.pb.h"

namespace buddy {

class SimulatedCluster;
class SimulatedServer;
class Workload;
struct ClusterOptions;

struct ScheduleResult {
  Result<> verdict;
  uint64_t trace_hash = 0;
  Duration longest_stall{};
  // What the schedule exercised, by name.
  std::map<std::string, uint64_t, std::less<>> counters;
};

struct ScheduleOptions {
  // Prints every fault, log record and message on standard output.
  bool is_verbose = false;
  // Three times, keeps the current faults for longer than the stall bound and injects no others. It
  // finds long stalls far sooner, but has fewer faults per CPU second, so use it after a change to
  // the failover. See journal/decisions/simulator.md.
  bool holds_faults = false;
  // Ends every schedule with a restore of the control plane, instead of only some.
  bool always_restores = false;
  uint32_t cell_count = 1;
};

// The steps that run_schedule shares with run_cell_schedule.
ClusterOptions generate_options(uint64_t seed);
// For all hosts of the world.
void randomize_environment(SimulatedCluster& cluster);
Result<> create_volumes(SimulatedCluster& cluster, Workload& workload);
// An empty disk is refused while a restarted partner of its predecessor may be old, and a truncated
// copy waits even for a lost, damaged or truncated partner. The operator vouches only on that
// advice, so that every other wait must end by itself.
void admit_empty_disks(SimulatedCluster& cluster);

// Returns false unless every administrative request is answered within 60 s.
[[nodiscard]] bool finish_pending_requests(SimulatedCluster& cluster);

// Repeats a refused removal, and follows the refusal's advice. Without any, it waits for the
// servers with the other copies.
Result<> set_server_mode(SimulatedCluster& cluster, const SimulatedServer& server,
                         proto::ServerMode mode);

// What an operator does after an incident: finishes the pending commands, makes sure that re-copy
// is not paused and has space, removes the destroyed servers, and returns the others to service.
Result<> restore_service(SimulatedCluster& cluster);
// The part of that which replaces a budget of 0.
Result<> resume_recopy(SimulatedCluster& cluster);

// Builds the cluster that `seed` selects, runs a workload under faults, repairs them, and requires
// convergence.
ScheduleResult run_schedule(uint64_t seed, const ScheduleOptions& schedule_options = {});

}  // namespace buddy
