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
  // Makes the clients submit a few requests now.
  std::function<void()> submit_requests;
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
  // Added to the random duration, so that a compound fault reaches its later steps.
  Duration added_duration{};
};

// A random volume of the block workload, or null.
const Volume* select_volume(const FaultTarget& target);
// Blocks the directions between different hosts that `is_blocked` selects, if one of the two is in
// the cell of `target`.
FaultRepair block_links(
    const FaultTarget& target,
    const std::function<bool(const SimulatedHost&, const SimulatedHost&)>& is_blocked);
FaultRepair drain_server(const FaultTarget& target);
// Vouches for each waiting server whose disk no fault has changed.
void vouch_for_intact_disks(SimulatedCluster& cluster);

// Faults of the network, processes, clocks and the control log.
std::span<const FaultKind> list_infrastructure_faults();
std::span<const FaultKind> list_disk_faults();
// Old images of a store, a controller's disk or the control log.
std::span<const FaultKind> list_old_image_faults();
// For a cluster with gateways.
std::span<const FaultKind> list_gateway_faults();
// What administrators and competing clients do.
std::span<const FaultKind> list_operations();

}  // namespace buddy
