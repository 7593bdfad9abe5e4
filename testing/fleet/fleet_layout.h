#pragma once

#include "common/identifiers.h"
#include "fleet/fleet_simulation.h"

namespace buddy::fleet {

// Consecutive servers are in different zones. A row is one rack of each zone, and consecutive rows
// are in different cells.
struct ServerLocation {
  uint32_t zone_index = 0;
  uint32_t rack_index = 0;
  CellId cell{};
};

inline ServerLocation locate_server(const FleetScenario& scenario, uint32_t server_index) {
  const uint32_t zone_index = server_index % scenario.zone_count;
  const uint32_t row = server_index / scenario.zone_count / scenario.servers_per_rack;
  return {zone_index, row * scenario.zone_count + zone_index, CellId{row % scenario.cell_count}};
}

}  // namespace buddy::fleet
