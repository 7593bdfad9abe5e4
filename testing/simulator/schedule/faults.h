#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "simulator/simulated_cluster.h"

namespace buddy {

struct FaultTarget {
  SimulatedCluster& cluster;
  Random& random;
  SimulatedProcess& process;
  // The other end of a link fault.
  SimulatedProcess& peer;
  // `process` if that is a server, else another. Never a destroyed one.
  SimulatedServer& server;
};

// Ends a fault. It may be empty.
using FaultRepair = std::function<void()>;

struct FaultKind {
  std::string_view name;
  // The relative frequency.
  uint32_t weight;
  // A fault that destroys data does nothing unless the cluster has full redundancy.
  FaultRepair (*inject)(const FaultTarget& target);
  // False for a routine operation, which does not excuse a stall.
  bool restarts_stall_clock = true;
};

// A random volume of the block workload, or null.
const Volume* select_volume(const FaultTarget& target);

// Faults of the network, processes, clocks and the control log.
std::span<const FaultKind> list_infrastructure_faults();
std::span<const FaultKind> list_disk_faults();
// For a cluster with gateways.
std::span<const FaultKind> list_gateway_faults();
// What administrators and competing clients do.
std::span<const FaultKind> list_operations();

}  // namespace buddy
