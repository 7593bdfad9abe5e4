#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "control/controller.h"
#include "fleet/fleet_simulation.h"
#include "fleet/metered_runtime.h"
#include "simulator/cluster/simulated_administrator.h"
#include "simulator/simulated_log.h"

namespace buddy::fleet {

// The control plane of one cell: its log, its controllers and an administrator's connection.
class FleetCell {
 public:
  struct ControllerHost {
    std::unique_ptr<MeteredRuntime> runtime;
    std::unique_ptr<Controller> process;
    Duration sampled_time{};
  };

  // Controller i runs on cores[i]. `report` receives the figures of the log and the controllers.
  FleetCell(SimulatedWorld& world, const FleetScenario& scenario, CellId id,
            std::deque<SharedCores>& cores, FleetReport& report);

  const std::vector<std::string>& get_addresses() const { return addresses_; }
  const std::vector<ControllerHost>& get_controllers() const { return controllers_; }
  SimulatedAdministrator& get_administrator() { return *administrator_; }
  const SimulatedHost& get_administrator_host() const { return administrator_host_; }
  // Null unless a controller leads.
  const ClusterState* get_leader_state();

  void start_measurement();
  // Starts the log's election if its leading member has just been cut off.
  void handle_partition() { log_.is_available(administrator_host_); }
  void kill_leader();
  void record_second();
  // Adds this cell's figures to the report, and stops its leader.
  void complete_report();

 private:
  void start_controller_process(uint32_t index);
  // The one with the highest term, or else the first that is running.
  ControllerHost* find_leader();
  void record_append(const std::string& bytes);

  SimulatedWorld& world_;
  const FleetScenario& scenario_;
  const CellId id_;
  FleetReport& report_;
  SimulatedLog log_;
  const std::vector<std::string> addresses_;
  std::vector<ControllerHost> controllers_;
  SimulatedHost& administrator_host_;
  std::optional<SimulatedAdministrator> administrator_;
  Duration append_time_{};
  uint64_t append_term_ = 0;
};

}  // namespace buddy::fleet
