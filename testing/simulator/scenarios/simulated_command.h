#pragma once

#include "admin/cluster_admin.h"
#include "simulator/simulated_cells.h"

namespace buddy {

inline ClientOptions make_cells_options(SimulatedCells& cells) {
  ClientOptions options{.controller_addresses = cells.get_root().get_controller_addresses(),
                        .credential = Deployment::get_credential()};
  for (SimulatedCluster& cell : cells.get_cells())
    options.cells[cell.get_options().cell] = cell.get_controller_addresses();
  return options;
}

// One run of a command on a host of its own. Its destruction kills it.
template <typename Operation, typename Outcome>
struct SimulatedCommand {
  explicit SimulatedCommand(SimulatedCells& cells)
      : host(cells.get_world().add_host(
            fmt::format("command-{}", cells.get_world().get_hosts().size()))),
        admin(host, make_cells_options(cells)) {}

  SimulatedHost& host;
  ClusterAdmin admin;
  std::optional<Operation> operation;
  std::optional<Outcome> outcome;
};

}  // namespace buddy
