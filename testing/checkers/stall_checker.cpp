#include "checkers/stall_checker.h"

#include <algorithm>

#include "checkers/violation.h"
#include "rpc/peer_messages.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
// A link or a disk that is slower than this counts as faulty.
constexpr Duration kMaxHealthyLatency = 20ms;

bool is_healthy(const SimulatedNetwork::Link& link) {
  const LinkConditions& conditions = link.conditions;
  return link.block_count == 0 && conditions.loss_probability == 0 &&
         conditions.bytes_per_second == 0 && conditions.maximum_delay <= kMaxHealthyLatency;
}

bool is_healthy(const DiskConditions& conditions) {
  return !conditions.is_full && !conditions.is_hung && conditions.error_probability == 0 &&
         conditions.maximum_latency <= kMaxHealthyLatency;
}

}  // namespace

StallChecker::StallChecker(Deployment& deployment)
    : deployment_(deployment), poll_event_(deployment.get_world(), nullptr, [this] { poll(); }) {
  deployment.add_state_observer([this] { record_configurations(); });
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { record_promise(frame); });
  poll_event_.start(kPollInterval);
}

void StallChecker::record_configurations() {
  for (const auto& [id, volume] : deployment_.get_state().volumes) {
    if (std::exchange(epochs_[id], volume.epoch) == volume.epoch) continue;
    ++deployment_.get_observations().counters["control.configuration"];
  }
}

void StallChecker::record_promise(const ObservedFrame& frame) {
  const auto prepare = frame.decode_header<Prepare>();
  const auto reply = frame.decode_header<PrepareReply>();
  if (!prepare && !(reply && reply->outcome == PrepareOutcome::kAccepted)) return;
  promise_times_[{frame.stream.source.get_index(), prepare ? prepare->epoch : reply->epoch}] =
      deployment_.get_world().get_time();
}

void StallChecker::poll() {
  poll_event_.start(kPollInterval);
  const Duration now = deployment_.get_world().get_time();
  const std::map<Path, Duration> previous_times = std::exchange(conditions_start_times_, {});
  for (const SimulatedClient& client : deployment_.get_clients()) {
    for (const auto& [id, attachment] : client.get_attachments()) {
      const Volume* volume = deployment_.get_state().volumes.find(id);
      if (volume == nullptr || !attachment.get_stall_start_time()) continue;
      for (const DiskId member : {volume->primary, volume->buddy}) {
        if (!are_conditions_met(client, *volume, member)) continue;
        const Path path{client.get_host().get_index(), id, member};
        const auto previous = previous_times.find(path);
        const Duration start_time = previous == previous_times.end() ? now : previous->second;
        conditions_start_times_.emplace(path, start_time);
        deployment_.get_observations().record_result(check_stall(client, *volume, start_time));
      }
    }
  }
}

Result<> StallChecker::check_stall(const SimulatedClient& client, const Volume& volume,
                                   Duration conditions_start_time) {
  const Duration now = deployment_.get_world().get_time();
  const Duration stall_start_time =
      client.get_attachments().at(volume.id).get_stall_start_time().value_or(now);
  const Duration stall = now - std::max({stall_start_time, conditions_start_time,
                                         deployment_.get_observations().last_fault_time});
  longest_stall_ = std::max(longest_stall_, stall);
  if (stall <= kStallBound) return {};
  return make_violation("stall bound: {} has waited {:.1f} s for volume {} under the conditions",
                        client.get_name(), to_seconds(stall), volume.id);
}

bool StallChecker::are_conditions_met(const SimulatedClient& client, const Volume& volume,
                                      DiskId member) {
  if (!volume.is_complete(member) || !is_usable(member)) return false;
  const SimulatedServer& server = deployment_.get_server(member);
  return is_connected(client, server) && reaches_control_plane(client) &&
         reaches_control_plane(server) && reaches_partner(server, volume, member);
}

// Any controller that can append may be the leader, so all of those must be reachable.
bool StallChecker::reaches_control_plane(const SimulatedProcess& process) {
  SimulatedLog& log = deployment_.get_log();
  const LogConditions& conditions = log.get_conditions();
  if (conditions.error_probability > 0 || conditions.maximum_latency > kMaxHealthyLatency) {
    return false;
  }
  bool has_controller = false;
  for (const SimulatedController& controller : deployment_.get_controllers()) {
    if (!controller.is_responsive() || !log.is_available(controller.get_host())) continue;
    if (!is_connected(process, controller)) return false;
    has_controller = true;
  }
  return has_controller;
}

bool StallChecker::reaches_partner(const SimulatedServer& server, const Volume& volume,
                                   DiskId member) {
  const auto is_candidate = [&](DiskId disk) {
    const SimulatedServer& other = deployment_.get_server(disk);
    return &other != &server && is_usable(disk) && is_connected(server, other) &&
           reaches_control_plane(other);
  };
  const ClusterState& state = deployment_.get_state();
  const DiskId partner = volume.get_other_member(member);
  if (is_candidate(partner)) return true;
  // The commit can follow a restart by any time, so only the promise tells which process made it.
  const auto promise = promise_times_.find({server.get_host().get_index(), volume.epoch});
  const bool is_restarted =
      promise == promise_times_.end() || promise->second <= server.get_start_time();
  if (is_restarted && !state.disks.find(partner)->is_lost) return false;
  return std::ranges::any_of(state.disks, [&](const auto& entry) {
    return entry.second.server->mode == proto::MODE_ACTIVE && is_candidate(entry.first);
  });
}

bool StallChecker::is_usable(DiskId disk) {
  const SimulatedServer& server = deployment_.get_server(disk);
  return !deployment_.get_state().disks.find(disk)->is_lost &&
         !deployment_.get_observations().damaged_disks.contains(disk) &&
         !server.is_shutting_down() && is_healthy(server.get_host().get_disk().get_conditions());
}

bool StallChecker::is_connected(const SimulatedProcess& first, const SimulatedProcess& second) {
  SimulatedNetwork& network = deployment_.get_network();
  return first.is_responsive() && second.is_responsive() &&
         is_healthy(network.get_link(first.get_host(), second.get_host())) &&
         is_healthy(network.get_link(second.get_host(), first.get_host()));
}

}  // namespace buddy
