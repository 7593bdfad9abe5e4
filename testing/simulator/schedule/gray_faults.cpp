#include "simulator/schedule/gray_faults.h"

#include <algorithm>

#include "control/outliers/outlier_group.h"

namespace buddy {
namespace {

// Long enough for the slowest indicator, and for the volumes to leave.
constexpr Duration kMaxDuration = 55s;

void set_max_latency(SimulatedDisk& disk, Duration latency) {
  DiskConditions conditions = disk.get_conditions();
  conditions.maximum_latency = latency;
  disk.set_conditions(conditions);
}

FaultRepair slow_down_disk(SimulatedDisk& disk, Random& random) {
  set_max_latency(disk, random.generate_between(60ms, 95ms));
  return [&disk] { set_max_latency(disk, DiskConditions{}.maximum_latency); };
}

FaultRepair degrade_links(SimulatedCluster& cluster, const SimulatedHost& host, Random& random) {
  SimulatedNetwork& network = cluster.get_network();
  LinkConditions conditions = network.get_conditions();
  if (random.generate_bool(0.5)) {
    conditions.loss_probability = 0.03;
  } else {
    conditions.maximum_delay = 10 * conditions.maximum_delay + 10ms;
  }
  std::vector<SimulatedNetwork::Link*> links;
  for (const SimulatedHost& other : cluster.get_world().get_hosts()) {
    if (&other == &host) continue;
    links.push_back(&network.get_link(host, other));
    links.push_back(&network.get_link(other, host));
  }
  for (SimulatedNetwork::Link* link : links) link->conditions = conditions;
  return [&network, links] {
    for (SimulatedNetwork::Link* link : links) link->conditions = network.get_conditions();
  };
}

bool has_suspect(SimulatedCluster& cluster) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const Result<proto::AdminReply> reply = cluster.execute_request(request);
  return reply && std::ranges::count(reply->status().findings(), "servers_suspect",
                                     &proto::Finding::code) > 0;
}

}  // namespace

FaultRepair run_gray_fault(SimulatedCluster& cluster) {
  Random& random = cluster.get_world().get_random();
  const Volume& volume = random.select_element(cluster.get_state().volumes).second;
  SimulatedServer& server =
      cluster.get_server(random.generate_bool(0.5) ? volume.primary : volume.buddy);
  const bool is_disk = random.generate_bool(0.5);
  cluster.record_fault(is_disk ? "gray_disk" : "gray_links", server.get_name());
  FaultRepair repair = is_disk ? slow_down_disk(server.get_host().get_disk(), random)
                               : degrade_links(cluster, server.get_host(), random);
  for (Duration time{}; time < kMaxDuration && cluster.get_verdict(); time += 1s) {
    cluster.run_for(1s);
    if (!has_suspect(cluster)) continue;
    ++cluster.get_observations().counters["control.suspect"];
    // The other faults then meet the swaps, the replacements or the test.
    cluster.run_for(random.generate_between(0s, random.generate_bool(0.7) ? 5s : 40s));
    break;
  }
  return repair;
}

void repair_outlier_disks(SimulatedCluster& cluster) {
  std::vector<uint32_t> host_indexes;
  for (const auto& [name, server] : cluster.get_state().servers)
    host_indexes.push_back(server.host_index);
  std::vector<SimulatedDisk*> slow_disks;
  for (const SimulatedServer& server : cluster.get_servers()) {
    SimulatedDisk& disk = server.get_host().get_disk();
    if (!server.is_destroyed() &&
        disk.get_conditions().maximum_latency > DiskConditions{}.maximum_latency)
      slow_disks.push_back(&disk);
  }
  // A suspect is no peer, so it leaves as many other outliers.
  if (slow_disks.size() > 2 * OutlierGroup(host_indexes).get_max_server_count()) return;
  for (SimulatedDisk* disk : slow_disks) set_max_latency(*disk, DiskConditions{}.maximum_latency);
}

}  // namespace buddy
