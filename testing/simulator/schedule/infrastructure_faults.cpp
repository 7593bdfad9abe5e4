#include <array>
#include <vector>

#include "simulator/schedule/faults.h"

namespace buddy {
namespace {

constexpr int64_t kMaxDriftPartsPerMillion = 40'000;

using Direction = std::pair<const SimulatedHost*, const SimulatedHost*>;

FaultRepair block_directions(SimulatedNetwork& network, std::vector<Direction> directions) {
  for (const auto& [source, destination] : directions) network.block_link(*source, *destination);
  return [&network, directions = std::move(directions)] {
    for (const auto& [source, destination] : directions) {
      network.unblock_link(*source, *destination);
    }
  };
}

FaultRepair split_hosts(const FaultTarget& target, const std::set<size_t>& side) {
  return block_links(target, [&](const SimulatedHost& source, const SimulatedHost& destination) {
    return side.contains(source.get_index()) != side.contains(destination.get_index());
  });
}

FaultRepair isolate_process(const FaultTarget& target) {
  return split_hosts(target, {target.process.get_host().get_index()});
}

FaultRepair isolate_with_peer(const FaultTarget& target) {
  return split_hosts(target,
                     {target.process.get_host().get_index(), target.peer.get_host().get_index()});
}

FaultRepair isolate_one_way(const FaultTarget& target) {
  const bool is_outbound = target.random.generate_bool(0.5);
  return block_links(target, [&](const SimulatedHost& source, const SimulatedHost& destination) {
    return &(is_outbound ? source : destination) == &target.process.get_host();
  });
}

FaultRepair isolate_zone(const FaultTarget& target) {
  const std::string& zone = target.server.get_loop_options().front().zone;
  std::set<size_t> side{
      target.random.select_element(target.cluster.get_controllers()).get_host().get_index()};
  for (const SimulatedServer& server : target.cluster.get_servers()) {
    if (server.get_loop_options().front().zone == zone) side.insert(server.get_host().get_index());
  }
  return split_hosts(target, side);
}

FaultRepair isolate_from_controllers(const FaultTarget& target) {
  std::vector<Direction> directions;
  for (const SimulatedController& controller : target.cluster.get_controllers()) {
    directions.emplace_back(&target.server.get_host(), &controller.get_host());
    directions.emplace_back(&controller.get_host(), &target.server.get_host());
  }
  return block_directions(target.cluster.get_network(), std::move(directions));
}

FaultRepair split_randomly(const FaultTarget& target) {
  std::set<size_t> side;
  for (const SimulatedHost& host : target.cluster.get_world().get_hosts()) {
    if (target.random.generate_bool(0.4)) side.insert(host.get_index());
  }
  return split_hosts(target, side);
}

FaultRepair cut_random_links(const FaultTarget& target) {
  return block_links(target, [&](const SimulatedHost&, const SimulatedHost&) {
    return target.random.generate_bool(0.12);
  });
}

FaultRepair cut_link(const FaultTarget& target) {
  const Direction forward{&target.process.get_host(), &target.peer.get_host()};
  return block_directions(target.cluster.get_network(), {forward, {forward.second, forward.first}});
}

FaultRepair cut_link_one_way(const FaultTarget& target) {
  return block_directions(target.cluster.get_network(),
                          {{&target.process.get_host(), &target.peer.get_host()}});
}

// Applies to what the process sends: to its peer, or to everyone.
FaultRepair degrade_links(const FaultTarget& target, const LinkConditions& conditions) {
  SimulatedNetwork& network = target.cluster.get_network();
  const bool is_single_link = target.random.generate_bool(0.5);
  std::vector<SimulatedNetwork::Link*> links;
  for (const SimulatedHost& host : target.cluster.get_world().get_hosts()) {
    if (is_single_link && &host != &target.peer.get_host()) continue;
    links.push_back(&network.get_link(target.process.get_host(), host));
    links.back()->conditions = conditions;
  }
  return [&network, links] {
    for (SimulatedNetwork::Link* link : links) link->conditions = network.get_conditions();
  };
}

FaultRepair delay_links(const FaultTarget& target) {
  const Duration delay = target.random.generate_between(30ms, 1s);
  return degrade_links(target, {.minimum_delay = delay / 4, .maximum_delay = delay});
}

FaultRepair lose_packets(const FaultTarget& target) {
  return degrade_links(target, {.loss_probability = 0.3});
}

FaultRepair drop_large_packets(const FaultTarget& target) {
  return degrade_links(target, {.max_segment_bytes = 1500});
}

FaultRepair limit_bandwidth(const FaultTarget& target) {
  return degrade_links(target,
                       {.bytes_per_second = target.random.generate_between(64 * kKiB, kMiB)});
}

FaultRepair reset_connections(const FaultTarget& target) {
  const SimulatedHost* peer = target.random.generate_bool(0.5) ? &target.peer.get_host() : nullptr;
  target.cluster.get_network().reset_connections(target.process.get_host(), peer);
  return {};
}

FaultRepair pause_process(const FaultTarget& target) {
  target.process.get_host().pause();
  return [&host = target.process.get_host()] { host.resume(); };
}

// Pauses the virtual machines of the process and of some others. Packets are either buffered for
// them or dropped.
FaultRepair freeze_hosts(const FaultTarget& target) {
  const double probability = target.random.generate_bool(0.5) ? 0 : 0.4;
  std::vector<SimulatedHost*> hosts;
  std::set<size_t> indexes;
  for (const SimulatedProcess* process : target.cluster.list_processes()) {
    if (process != &target.process && !target.random.generate_bool(probability)) continue;
    hosts.push_back(&process->get_host());
    indexes.insert(process->get_host().get_index());
    process->get_host().freeze();
  }
  if (target.random.generate_bool(0.5)) indexes.clear();
  return [hosts, heal = split_hosts(target, indexes)] {
    heal();
    for (SimulatedHost* host : hosts) host->resume();
  };
}

FaultRepair kill_process(const FaultTarget& target) {
  target.process.kill();
  return [&process = target.process] { process.start(); };
}

FaultRepair cut_power(const FaultTarget& target) {
  target.process.lose_power();
  return [&process = target.process] { process.start(); };
}

FaultRepair cut_power_of_many(const FaultTarget& target) {
  std::vector<SimulatedProcess*> processes = target.cluster.list_processes();
  const double survival_probability = target.random.generate_bool(0.5) ? 0 : 0.5;
  std::erase_if(processes, [&](const SimulatedProcess* process) {
    return process != &target.process && target.random.generate_bool(survival_probability);
  });
  for (SimulatedProcess* process : processes) process->lose_power();
  return [processes, &world = target.cluster.get_world()] {
    for (SimulatedProcess* process : processes) {
      world.schedule(world.get_random().generate_between(0s, 1s), [process] { process->start(); });
    }
  };
}

FaultRepair shut_down_server(const FaultTarget& target) {
  target.server.shut_down();
  return [&cluster = target.cluster, &server = target.server] {
    if (server.is_shutting_down()) {
      cluster.record_fault("restart", server.get_name());
      server.kill();
    }
    server.start();
  };
}

FaultRepair change_clock_drift(const FaultTarget& target) {
  // Opposite extremes are the worst case for a rate lease.
  const int64_t drift =
      target.random.generate_bool(0.5) ? kMaxDriftPartsPerMillion : -kMaxDriftPartsPerMillion;
  target.process.get_host().set_clock_drift(drift);
  target.peer.get_host().set_clock_drift(-drift);
  return {};
}

FaultRepair fail_leader(const FaultTarget& target) {
  SimulatedController* leader = target.cluster.find_leader();
  if (leader == nullptr) return {};
  constexpr std::array kLeaderFaults = {isolate_process, pause_process, kill_process, cut_power};
  return target.random.select_element(kLeaderFaults)(
      {target.cluster, target.random, *leader, target.peer, target.server});
}

// The leader keeps its connections to the servers while a standby takes over.
FaultRepair cut_leader_from_log(const FaultTarget& target) {
  const SimulatedController* leader = target.cluster.find_leader();
  if (leader == nullptr) return {};
  SimulatedLog& log = target.cluster.get_log();
  log.set_reachable(leader->get_host(), false);
  return [&log, leader] { log.set_reachable(leader->get_host(), true); };
}

FaultRepair start_log_election(const FaultTarget& target) {
  target.cluster.get_log().start_election(target.random.generate_between(100ms, 2s));
  return {};
}

FaultRepair degrade_log(const FaultTarget& target) {
  SimulatedLog& log = target.cluster.get_log();
  log.set_conditions({.maximum_latency = target.random.generate_between(30ms, 400ms),
                      .error_probability = target.random.generate_bool(0.5) ? 0.3 : 0});
  return [&log] { log.set_conditions({}); };
}

constexpr FaultKind kFaults[] = {
    {"isolate", 12, isolate_process},
    {"isolate_with_peer", 3, isolate_with_peer},
    {"isolate_one_way", 4, isolate_one_way},
    {"isolate_zone", 3, isolate_zone},
    {"isolate_from_controllers", 3, isolate_from_controllers},
    {"split", 2, split_randomly},
    {"cut_random_links", 2, cut_random_links},
    {"cut_link", 10, cut_link},
    {"cut_link_one_way", 6, cut_link_one_way},
    {"delay", 4, delay_links},
    {"packet_loss", 2, lose_packets},
    {"small_mtu", 2, drop_large_packets},
    {"low_bandwidth", 1, limit_bandwidth},
    {"reset", 4, reset_connections},
    {"pause", 8, pause_process},
    {"freeze", 5, freeze_hosts},
    {"kill", 6, kill_process},
    {"power_loss", 8, cut_power},
    {"power_loss_of_many", 1, cut_power_of_many},
    {"graceful_stop", 3, shut_down_server},
    {"clock_drift", 2, change_clock_drift},
    {"leader_failure", 4, fail_leader},
    {"leader_cut_from_log", 2, cut_leader_from_log},
    {"log_election", 1, start_log_election},
    {"slow_log", 2, degrade_log},
};

}  // namespace

FaultRepair block_links(
    const FaultTarget& target,
    const std::function<bool(const SimulatedHost&, const SimulatedHost&)>& is_blocked) {
  const CellId cell = target.cluster.get_options().cell;
  std::vector<Direction> directions;
  for (const SimulatedHost& source : target.cluster.get_world().get_hosts()) {
    for (const SimulatedHost& destination : target.cluster.get_world().get_hosts()) {
      const bool is_in_cell = source.get_cell() == cell || destination.get_cell() == cell;
      if (&source != &destination && is_in_cell && is_blocked(source, destination)) {
        directions.emplace_back(&source, &destination);
      }
    }
  }
  return block_directions(target.cluster.get_network(), std::move(directions));
}

std::span<const FaultKind> list_infrastructure_faults() {
  return kFaults;
}

}  // namespace buddy
