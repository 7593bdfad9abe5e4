#include <algorithm>
#include <array>
#include <cstring>

#include "checkers/violation.h"
#include "simulator/schedule/compound_fault.h"

namespace buddy {
namespace {

using HostIndexes = std::set<size_t>;

constexpr std::array kReconfigurationSteps = {
    ProtocolStep::kPartnerRequest, ProtocolStep::kGrant,         ProtocolStep::kPrepare,
    ProtocolStep::kPrepareReply,   ProtocolStep::kCommitRequest, ProtocolStep::kView};
constexpr std::array<Duration, 3> kMaxDowntimes = {1s, 4s, 10s};
constexpr Duration kPollInterval = 100ms;

template <typename Processes>
HostIndexes list_hosts(const Processes& processes) {
  HostIndexes hosts;
  for (const SimulatedProcess& process : processes) hosts.insert(process.get_host().get_index());
  return hosts;
}

HostIndexes list_client_hosts(SimulatedCluster& cluster) {
  HostIndexes hosts = list_hosts(cluster.get_clients());
  hosts.merge(list_hosts(cluster.get_gateways()));
  return hosts;
}

// The result ends the partition before the fault's repair does.
FaultRepair partition_hosts(const CompoundFault& fault, const HostIndexes& sources,
                            const HostIndexes& destinations, bool is_one_way = false) {
  fault.cluster.record_fault("partition", fault.server.get_name());
  const auto is_forward = [&](const SimulatedHost& first, const SimulatedHost& second) {
    return sources.contains(first.get_index()) && destinations.contains(second.get_index());
  };
  return fault.add_repair(
      block_links(fault, [&](const SimulatedHost& sender, const SimulatedHost& receiver) {
        return is_forward(sender, receiver) || (!is_one_way && is_forward(receiver, sender));
      }));
}

// The other member of each of the server's volumes.
std::vector<SimulatedServer*> list_partners(const FaultTarget& target) {
  std::vector<SimulatedServer*> partners;
  for (const auto& [id, volume] : target.cluster.get_state().volumes) {
    const ServerPair pair = target.cluster.get_pair(id);
    if (&pair.primary == &target.server) partners.push_back(&pair.buddy);
    if (&pair.buddy == &target.server) partners.push_back(&pair.primary);
  }
  return partners;
}

// Repeatedly cuts the clients off from one of `sides`, until a random message or time.
void move_clients(const CompoundFault& fault, const std::array<HostIndexes, 3>& sides) {
  const FaultRepair heal =
      partition_hosts(fault, list_client_hosts(fault.cluster), fault.random.select_element(sides));
  const auto message = fault.random.select_element(kReconfigurationSteps);
  fault.schedule_step(message, fault.random.generate_between(100ms, 3s), [=] {
    heal();
    move_clients(fault, sides);
  });
}

// The server and a partner reach only each other and, at times, the clients.
void isolate_pair(const CompoundFault& fault) {
  HostIndexes pair{fault.server.get_host().get_index()};
  if (const auto partners = list_partners(fault); !partners.empty()) {
    pair.insert(fault.random.select_element(partners)->get_host().get_index());
  }
  HostIndexes others = list_hosts(fault.cluster.get_servers());
  others.merge(list_hosts(fault.cluster.get_controllers()));
  for (const size_t index : pair) others.erase(index);
  partition_hosts(fault, pair, others);
  move_clients(fault, {pair, others, {}});
}

FaultRepair split_off_pair(const FaultTarget& target) {
  const CompoundFault fault(target);
  isolate_pair(fault);
  return fault.get_repair();
}

// The operator deletes the original's store if the controller then tells it to.
void remove_duplicate(SimulatedCluster& cluster, SimulatedServer& duplicate,
                      SimulatedServer& original) {
  cluster.record_fault("power_loss", duplicate.get_name());
  duplicate.destroy_host();
  cluster.get_frame_monitor().add_observer(
      [&cluster, &original, is_refused = false](const ObservedFrame& frame) mutable {
        if (is_refused || frame.type != FrameType::kControllerMessage ||
            &frame.stream.destination != &original.get_host()) {
          return;
        }
        const auto message = frame.decode_message<proto::ControllerMessage>();
        is_refused = message.register_reply().message().find("delete it") != std::string::npos;
        if (!is_refused) return;
        cluster.get_world().schedule(1ms, [&cluster, &original] {
          cluster.wipe_server(original);
          cluster.get_observations().duplicated_server.clear();
          original.start();
        });
      });
}

FaultRepair duplicate_server(const FaultTarget& target) {
  SimulatedCluster& cluster = target.cluster;
  if (!cluster.has_full_redundancy() || !cluster.is_registered(target.server)) return {};
  const CompoundFault fault(target);
  fault.add_repair([&cluster, &duplicate = cluster.duplicate_server(target.server),
                    &original = target.server] { remove_duplicate(cluster, duplicate, original); });
  if (target.random.generate_bool(0.7)) isolate_pair(fault);
  return fault.get_repair();
}

void wipe_when_redundant(const CompoundFault& fault, SimulatedServer& server) {
  if (!fault.cluster.has_full_redundancy()) {
    return fault.schedule_step(kPollInterval,
                               [fault, &server] { wipe_when_redundant(fault, server); });
  }
  fault.cluster.wipe_server(server);
  server.start();
}

// Returns the downtime.
Duration schedule_start(const CompoundFault& fault, SimulatedServer& server,
                        Duration min_downtime) {
  const Duration downtime =
      min_downtime + fault.random.generate_between(0s, fault.random.select_element(kMaxDowntimes));
  fault.schedule_step(downtime, fault.add_repair([&server] { server.start(); }));
  return downtime;
}

// The partners may stay down for longer, and one of them may lose its disk once that is safe.
void restart_from_snapshot(const CompoundFault& fault, const SimulatedDisk::Snapshot& snapshot) {
  SimulatedCluster& cluster = fault.cluster;
  if (!cluster.has_full_redundancy() || fault.server.is_destroyed()) return;
  cluster.roll_back_server(fault.server, snapshot);
  // A client repeats a request only until its timeout.
  const Duration io_timeout = cluster.get_options().io_timeout;
  const bool outlasts_requests =
      io_timeout < kMaxDowntimes.back() && fault.random.generate_bool(0.5);
  const Duration downtime =
      schedule_start(fault, fault.server, outlasts_requests ? io_timeout : 0s);
  const auto partners = list_partners(fault);
  for (SimulatedServer* partner : partners) {
    if (!fault.random.generate_bool(0.7)) continue;
    cluster.crash_server(*partner);
    schedule_start(fault, *partner, downtime);
  }
  if (!partners.empty() && fault.random.generate_bool(0.5)) {
    wipe_when_redundant(fault, *fault.random.select_element(partners));
  }
}

// Returns the server's disk to its present state a moment from now, or when a fill ends. Meanwhile
// its heartbeats and the replies to the clients may be lost, so that nobody but its partners can
// notice.
void schedule_rollback(const CompoundFault& fault) {
  SimulatedCluster& cluster = fault.cluster;
  if (!cluster.has_full_redundancy()) return;
  std::vector<FaultRepair> heals;
  if (fault.random.generate_bool(0.7)) {
    heals.push_back(partition_hosts(fault, {fault.server.get_host().get_index()},
                                    list_hosts(cluster.get_controllers())));
  }
  if (fault.random.generate_bool(0.7)) {
    heals.push_back(partition_hosts(fault, list_hosts(cluster.get_servers()),
                                    list_client_hosts(cluster), /*is_one_way=*/true));
  }
  const auto snapshot = fault.server.get_host().get_disk().take_snapshot();
  for (int count = 0; count < 3; ++count) fault.submit_requests();
  const Duration max_age = fault.random.generate_bool(0.5) ? 400ms : 2s;
  fault.schedule_step(ProtocolStep::kFillResult, fault.random.generate_between(0s, max_age), [=] {
    for (const FaultRepair& heal : heals) heal();
    restart_from_snapshot(fault, snapshot);
  });
}

FaultRepair roll_back_recent_writes(const FaultTarget& target) {
  const CompoundFault fault(target);
  schedule_rollback(fault);
  return fault.get_repair();
}

FaultRepair roll_back_during_fill(const FaultTarget& target) {
  if (!target.cluster.has_full_redundancy()) return {};
  const CompoundFault fault(target);
  if (target.random.generate_bool(0.7)) fault.add_repair(drain_server(target));
  fault.schedule_step(
      target.random.generate_bool(0.7) ? ProtocolStep::kFillOrder : ProtocolStep::kFillData, 5s,
      [fault] { schedule_rollback(fault); });
  return fault.get_repair();
}

// The fault's duration becomes the age of the snapshot. The host's etcd member rejoins the others,
// so the log loses nothing.
FaultRepair roll_back_controller(const FaultTarget& target) {
  SimulatedCluster& cluster = target.cluster;
  SimulatedController& controller = target.random.select_element(cluster.get_controllers());
  auto snapshot = controller.get_host().get_disk().take_snapshot();
  if (target.random.generate_bool(0.3)) snapshot.clear();
  return [&cluster, &controller, snapshot] {
    if (cluster.get_observations().is_control_log_rolled_back) return;
    cluster.record_fault("controller_rollback", controller.get_name());
    controller.lose_power();
    controller.get_host().get_disk().restore_snapshot(snapshot);
    controller.start();
  };
}

// The log index in the controller's position file, or 0.
uint64_t read_stored_index(const SimulatedController& controller) {
  constexpr size_t kIndexOffset = 16;
  FileContent::Block block{};
  controller.get_host().get_disk().take_snapshot()["position"].read(0, block);
  uint64_t index = 0;
  std::memcpy(&index, &block[kIndexOffset], sizeof(index));
  return index;
}

// Every control host loses power, and etcd starts from old images of all members. A controller that
// has stored a later position must not lead until the operator has put the right disks back.
void start_old_log(const CompoundFault& fault, const SimulatedLog::State& old_state) {
  SimulatedCluster& cluster = fault.cluster;
  Observations& observations = cluster.get_observations();
  SimulatedLog& log = cluster.get_log();
  const auto has_later_position = [&](const SimulatedController& controller) {
    return !controller.is_running() && read_stored_index(controller) > old_state.head.last_index;
  };
  if (observations.was_control_plane_wiped || observations.is_control_log_rolled_back ||
      !std::ranges::all_of(cluster.get_controllers(), has_later_position)) {
    return;
  }
  cluster.record_fault("log_rollback", std::to_string(old_state.head.last_index));
  observations.is_control_log_rolled_back = true;
  fault.add_repair([&observations, &log, state = log.get_state(), head = old_state.head] {
    observations.is_control_log_rolled_back = false;
    if (observations.was_control_plane_wiped) return;
    if (log.get_state().head != head) {
      observations.record_result(make_violation("one leader: a rolled-back log was continued"));
    }
    log.restore_state(state);
  });
  log.restore_state(old_state);
}

FaultRepair roll_back_log(const FaultTarget& target) {
  const CompoundFault fault(target);
  SimulatedCluster& cluster = target.cluster;
  const SimulatedLog::State old_state = cluster.get_log().get_state();
  fault.schedule_step(target.random.generate_between(1s, 2s), [=, &cluster] {
    cluster.record_fault("power_loss", "controllers");
    for (SimulatedController& controller : cluster.get_controllers()) controller.lose_power();
    const FaultRepair start_controllers = fault.add_repair([&cluster] {
      for (SimulatedController& controller : cluster.get_controllers()) controller.start();
    });
    // The appends in flight reach the log that they were sent to.
    fault.schedule_step(LogConditions{}.max_late_delay, [=] {
      start_old_log(fault, old_state);
      start_controllers();
    });
  });
  return fault.get_repair();
}

constexpr FaultKind kFaults[] = {
    {"split_off_pair", 2, split_off_pair},
    {"duplicate_attempt", 3, duplicate_server, true, 4s},
    {"recent_rollback_attempt", 3, roll_back_recent_writes, true, 4s},
    {"fill_rollback_attempt", 3, roll_back_during_fill, true, 8s},
    {"controller_rollback_attempt", 1, roll_back_controller, false},
    {"log_rollback_attempt", 1, roll_back_log, false, 3s},
};

}  // namespace

std::span<const FaultKind> list_old_image_faults() {
  return kFaults;
}

}  // namespace buddy
