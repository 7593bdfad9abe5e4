#pragma once

// Writes the topology file of a cluster on one machine: three zones, each with a controller for
// every cell.
//
// Each cluster gets its own random address in 127.0.0.0/8. Its ports therefore stay free while it
// is down, and clusters that start at the same time need no coordination. With network namespaces,
// each host has the address 10.<zone>.<rack>.<index> and the default ports instead.

#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/topology.h"
#include "common/result.h"

namespace buddy {

struct LocalTopologyOptions {
  std::optional<uint32_t> server_count;  // Of all cells together.
  std::optional<uint32_t> cell_count;
  uint32_t servers_per_rack = 20;
  std::string network_namespace_directory;
  // "ROLE.KEY=VALUE" for a daemon's key, or "settings.KEY=VALUE". Later ones take precedence.
  std::vector<std::string> assignments;
};

// Returns the text of a topology file.
Result<std::string> format_local_topology(const LocalTopologyOptions& options);

// Returns `text`, the file of `topology`, with the entries that the counts of `options` need.
Result<std::string> extend_local_topology(std::string text, const Topology& topology,
                                          const LocalTopologyOptions& options);

}  // namespace buddy
