#pragma once

#include <map>
#include <vector>

#include "common/lifetime.h"
#include "simulator/schedule/faults.h"
#include "simulator/schedule/workload.h"

namespace buddy {

// Injects overlapping faults of random duration. Each seed enables its own subset of the kinds,
// because rare interleavings need many faults of a few kinds.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload);

  // For half of the seeds, also starts an operator who vouches for restarted servers.
  void start();
  // Runs the cluster for `duration` without a new fault or a repair, then repairs every fault.
  void hold_faults(Duration duration);
  // Injects no more faults, and repairs the current ones.
  void stop();

 private:
  void schedule_next_fault();
  void begin_fault();
  void vouch_periodically();
  void schedule_fault_at_step();
  void inject_fault(SimulatedProcess& process, SimulatedProcess& peer);
  void repair_fault(uint64_t number);
  void repair_all_faults();
  SimulatedProcess& select_process();
  SimulatedProcess* find_process(const SimulatedHost& host);
  SimulatedServer& select_server(const SimulatedProcess& preferred);
  Duration generate_duration();

  SimulatedCluster& cluster_;
  Workload& workload_;
  Random& random_;
  // Each enabled kind appears as often as its weight.
  std::vector<const FaultKind*> kinds_;
  Duration mean_interval_;
  double step_fault_probability_;
  bool is_stopped_ = false;
  bool is_holding_ = false;
  EventQueue::Event fault_event_;
  EventQueue::Event vouch_event_;
  std::map<uint64_t, FaultRepair> repairs_;
  uint64_t fault_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace buddy
