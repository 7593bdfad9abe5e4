#include "simulator/schedule/fault_injector.h"

#include <algorithm>
#include <array>

namespace buddy {
namespace {

constexpr std::array<Duration, 5> kMeanIntervals = {300ms, 700ms, 1500ms, 3s, 8s};
constexpr std::array kStepFaultProbabilities = {0.0, 0.3, 0.6};
constexpr std::array kEnableProbabilities = {0.15, 0.4, 1.0};

// Some seeds multiply the weights of a whole group, such as the disk faults.
constexpr double kEmphasisProbability = 0.25;
constexpr uint32_t kEmphasisFactor = 8;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload)
    : cluster_(cluster),
      workload_(workload),
      random_(cluster.get_world().get_random()),
      mean_interval_(random_.select_element(kMeanIntervals)),
      step_fault_probability_(random_.select_element(kStepFaultProbabilities)),
      fault_event_(cluster.get_world(), nullptr, [this] { begin_fault(); }),
      vouch_event_(cluster.get_world(), nullptr, [this] { vouch_periodically(); }) {
  const double enable_probability = random_.select_element(kEnableProbabilities);
  std::vector groups{list_infrastructure_faults(), list_disk_faults(), list_old_image_faults(),
                     list_operations()};
  if (!cluster.get_gateways().empty()) groups.push_back(list_gateway_faults());
  while (kinds_.empty()) {
    for (const auto kinds : groups) {
      const uint32_t factor = random_.generate_bool(kEmphasisProbability) ? kEmphasisFactor : 1;
      for (const FaultKind& kind : kinds) {
        if (random_.generate_bool(enable_probability)) {
          kinds_.insert(kinds_.end(), kind.weight * factor, &kind);
        }
      }
    }
  }
}

void FaultInjector::start() {
  schedule_next_fault();
  if (random_.generate_bool(0.5)) vouch_periodically();
}

void FaultInjector::vouch_periodically() {
  vouch_event_.start(random_.generate_between(0s, 2s));
  vouch_for_intact_disks(cluster_);
}

void FaultInjector::stop() {
  is_stopped_ = true;
  fault_event_.stop();
  vouch_event_.stop();
  cluster_.clear_step_triggers();
  repair_all_faults();
}

void FaultInjector::hold_faults(Duration duration) {
  is_holding_ = true;
  cluster_.run_for(duration);
  is_holding_ = false;
  repair_all_faults();
}

void FaultInjector::repair_all_faults() {
  while (!repairs_.empty()) repair_fault(repairs_.begin()->first);
}

void FaultInjector::schedule_next_fault() {
  fault_event_.start(random_.generate_between(0s, 2 * mean_interval_));
}

void FaultInjector::begin_fault() {
  schedule_next_fault();
  // The aimed faults wait for the messages that the immediate one causes.
  while (random_.generate_bool(step_fault_probability_)) schedule_fault_at_step();
  workload_.submit_requests();
  cluster_.get_world().schedule(random_.generate_between(0s, 1ms), lifetime_.guard([this] {
    SimulatedProcess& process = select_process();
    SimulatedProcess* peer = &process;
    while (peer == &process) peer = &select_process();
    inject_fault(process, *peer);
  }));
}

void FaultInjector::schedule_fault_at_step() {
  const auto step = static_cast<ProtocolStep>(random_.generate_below(kProtocolStepCount));
  // Before the message arrives, or while its receiver is acting on it.
  const Duration delay = random_.generate_bool(0.5) ? 0s : random_.generate_between(0s, 2ms);
  cluster_.add_step_trigger(step, delay, [this](SimulatedHost& sender, SimulatedHost& receiver) {
    SimulatedProcess* process = find_process(sender);
    SimulatedProcess* peer = find_process(receiver);
    if (process == nullptr || peer == nullptr) return;
    ++cluster_.get_observations().counters["fault.aimed"];
    if (!random_.generate_bool(0.5)) std::swap(process, peer);
    inject_fault(*process, *peer);
  });
}

void FaultInjector::inject_fault(SimulatedProcess& process, SimulatedProcess& peer) {
  if (is_stopped_ || is_holding_) return;
  const FaultKind& kind = *random_.select_element(kinds_);
  SimulatedServer& server = select_server(process);
  const Duration duration = kind.added_duration + generate_duration();
  const uint64_t number = fault_count_++;
  Duration& last_fault_time = cluster_.get_observations().last_fault_time;
  const Duration previous_fault_time = last_fault_time;
  cluster_.record_fault(
      kind.name, fmt::format("{} peer={} server={} number={} seconds={:.3f}", process.get_name(),
                             peer.get_name(), server.get_name(), number, to_seconds(duration)));
  if (!kind.restarts_stall_clock) last_fault_time = previous_fault_time;
  const auto submit_requests = [this] { workload_.submit_requests(); };
  if (FaultRepair repair =
          kind.inject({cluster_, random_, process, peer, server, submit_requests})) {
    repairs_.emplace(number, std::move(repair));
    cluster_.get_world().schedule(duration,
                                  lifetime_.guard([this, number] { repair_fault(number); }));
  }
}

void FaultInjector::repair_fault(uint64_t number) {
  if (is_holding_) return;
  const auto node = repairs_.extract(number);
  if (!node) return;
  log_event(LogLevel::kInfo, "REPAIR", "number={}", number);
  node.mapped()();
}

// Mostly a server that holds a copy.
SimulatedProcess& FaultInjector::select_process() {
  const auto& volumes = cluster_.get_state().volumes;
  if (volumes.size() > 0 && random_.generate_bool(0.6)) {
    const Volume& volume = random_.select_element(volumes).second;
    if (!volume.copies.empty()) {
      return cluster_.get_server(random_.select_element(volume.copies).disk);
    }
  }
  const std::vector<SimulatedProcess*> processes = cluster_.list_processes();
  return *random_.select_element(processes);
}

// Null for the administrator's host.
SimulatedProcess* FaultInjector::find_process(const SimulatedHost& host) {
  const std::vector<SimulatedProcess*> processes = cluster_.list_processes();
  const auto found = std::ranges::find(processes, host.get_name(), &SimulatedProcess::get_name);
  return found == processes.end() ? nullptr : *found;
}

SimulatedServer& FaultInjector::select_server(const SimulatedProcess& preferred) {
  SimulatedServer* server = cluster_.find_server(preferred.get_host());
  while (server == nullptr || server->is_destroyed()) {
    server = &random_.select_element(cluster_.get_servers());
  }
  return *server;
}

// Too short to be noticed, close to the failure timeout and the lease, or long.
Duration FaultInjector::generate_duration() {
  switch (random_.generate_below(5)) {
    case 0:
      return random_.generate_between(0s, 300ms);
    case 1:
      return random_.generate_between(400ms, 1s);
    case 2:
      return random_.generate_between(1s, 3s);
    case 3:
      return random_.generate_between(1s, 8s);
    default:
      return random_.generate_between(5s, 20s);
  }
}

}  // namespace buddy
