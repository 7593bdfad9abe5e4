#pragma once

// Writes the topology file of a cluster on one machine: three zones, each with a controller.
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

inline constexpr uint32_t kDefaultLocalServerCount = 9;

struct LocalTopologyOptions {
  std::optional<uint32_t> server_count;
  uint32_t servers_per_rack = 20;
  std::string network_namespace_directory;
  // "ROLE.KEY=VALUE" for a daemon's key, or "settings.KEY=VALUE". Later ones take precedence.
  std::vector<std::string> assignments;
};

// Returns the text of a topology file.
Result<std::string> format_local_topology(const LocalTopologyOptions& options);

// Returns the entries to append to the file of `topology` so that it has options.server_count.
Result<std::string> format_added_servers(const Topology& topology,
                                         const LocalTopologyOptions& options);

}  // namespace buddy
