#include "checkers/stall_checker.h"

#include <algorithm>
#include <array>
#include <optional>

#include "checkers/violation.h"
#include "control/lineage/lineage_queries.h"
#include "control/restore/restore_guards.h"
#include "replication/copy_record.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "replication/wire_codec.h"
#include "rpc/control.pb.h"
#include "rpc/peer_messages.h"
#include "rpc/space_limits.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
// The limits that docs/promises.md states for a working link, disk and control log.
constexpr Duration kMaxRoundTrip = 400ms;
constexpr Duration kMaxDiskLatency = 100ms;
constexpr Duration kMaxLogLatency = 300ms;
// Above a planned move with the slowest links and disks of a schedule.
constexpr Duration kMaxFaultFreeStall = 1s;

// The longest time that a packet sent at `now`, behind `load_bytes`, can take unless it is lost.
std::optional<Duration> get_max_delay(const SimulatedNetwork& network,
                                      const SimulatedNetwork::Link& link, Duration now,
                                      uint64_t load_bytes = 0) {
  const LinkConditions& conditions = link.conditions;
  if (link.block_count > 0 || conditions.max_segment_bytes != SIZE_MAX) return std::nullopt;
  const NetworkQueue& first_queue =
      conditions.is_queue_shared ? network.get_shared_queue() : link.own_queue;
  Duration busy_until = std::max(now, first_queue.busy_until);
  for (const NetworkQueue* queue : link.shared_queues) {
    busy_until = std::max(busy_until, queue->busy_until);
  }
  // The queue may already hold the load.
  if (conditions.bytes_per_second > 0) {
    busy_until =
        std::max(busy_until, now + from_seconds(static_cast<double>(load_bytes) /
                                                static_cast<double>(conditions.bytes_per_second)));
  }
  return busy_until - now + conditions.maximum_delay;
}

bool is_working(const DiskConditions& conditions) {
  return !conditions.is_full && !conditions.is_hung && conditions.error_probability == 0 &&
         conditions.maximum_latency <= kMaxDiskLatency;
}

bool is_exhausted(const Store* store) {
  const SpaceUsage usage = store->get_space_usage();
  return usage.used_bytes >= usage.capacity_bytes / 100 * kMaxClaimedPercent;
}

}  // namespace

StallChecker::StallChecker(Deployment& deployment)
    : deployment_(deployment), poll_event_(deployment.get_world(), nullptr, [this] { poll(); }) {
  deployment.add_state_observer([this] { record_configurations(); });
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { record_promise(frame); });
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { check_directives(frame); });
  poll_event_.start(kPollInterval);
}

void StallChecker::record_configurations() {
  for (const auto& [id, volume] : deployment_.get_state().volumes) {
    std::set<DiskId> disks{volume.primary, volume.buddy};
    std::erase_if(disks, [&record = volume](DiskId disk) { return !record.is_complete(disk); });
    if (disks.empty()) {
      volumes_without_complete_member_.insert(id);
    } else {
      // The members in a backup may lack later writes.
      if (!volume.is_unconfirmed) complete_disks_[id] = std::move(disks);
      if (volumes_without_complete_member_.erase(id) != 0 && epochs_[id] == volume.epoch) {
        completion_times_[id] = deployment_.get_world().get_time();
      }
    }
    if (std::exchange(epochs_[id], volume.epoch) == volume.epoch) continue;
    ++deployment_.get_observations().counters["control.configuration"];
  }
}

void StallChecker::record_promise(const ObservedFrame& frame) {
  const auto prepare = frame.decode_header<Prepare>();
  const auto reply = frame.decode_header<PrepareReply>();
  if (!prepare && !(reply && reply->outcome == PrepareOutcome::kAccepted)) return;
  for (const auto& [id, disk] : deployment_.get_state().disks) {
    if (&deployment_.get_server(id).get_host() != &frame.stream.source) continue;
    promises_.emplace(prepare ? prepare->epoch : reply->epoch, disk.incarnation);
  }
}

// The recipient of a directive becomes the primary. Only the first directive of an epoch is
// checked, because a repetition may follow the fill that completed the other member.
void StallChecker::check_directives(const ObservedFrame& frame) {
  if (frame.type != FrameType::kControllerMessage) return;
  const SimulatedController* leader = deployment_.find_leader();
  if (leader == nullptr || &leader->get_host() != &frame.stream.source) return;
  const auto message = frame.decode_message<proto::ControllerMessage>();
  for (const proto::Directive& directive : message.directives()) {
    const Volume* volume = deployment_.get_state().volumes.find(VolumeId{directive.volume()});
    if (volume == nullptr || volume->epoch != Epoch{directive.epoch()} ||
        !directed_epochs_.emplace(volume->id, volume->epoch).second) {
      continue;
    }
    const bool is_to_primary =
        &deployment_.get_server(volume->primary).get_host() == &frame.stream.destination;
    const DiskId proposer = is_to_primary ? volume->primary : volume->buddy;
    if (volume->is_complete(proposer) || !volume->is_complete(volume->get_other_member(proposer))) {
      continue;
    }
    // The leader applies a record after this checker does.
    if (const auto time = completion_times_.find(volume->id);
        time != completion_times_.end() &&
        deployment_.get_world().get_time() < time->second + kMaxLogLatency) {
      continue;
    }
    deployment_.get_observations().record_result(make_violation(
        "planned stall: a directive asks the incomplete {} to replace a complete member ({})",
        frame.stream.destination.get_name(), describe_volume(deployment_.get_state(), *volume)));
  }
}

void StallChecker::poll() {
  poll_event_.start(kPollInterval);
  const Duration now = deployment_.get_world().get_time();
  const std::map<Path, Duration> previous_times = std::exchange(conditions_start_times_, {});
  for (const RequestWait& wait : list_waits()) {
    const Volume* volume = deployment_.get_state().volumes.find(wait.volume);
    // A guest needs the name to reconnect.
    if (wait.guest != nullptr && !is_name_confirmed(deployment_.get_state(), volume->name))
      continue;
    const SimulatedProcess& origin = wait.guest != nullptr ? *wait.guest : *wait.client;
    for (const Copy& copy : volume->copies) {
      if (!are_conditions_met(*wait.client, *volume, copy)) continue;
      const Path path{origin.get_host().get_index(), volume->id, copy.disk};
      const auto previous = previous_times.find(path);
      Duration start_time = previous == previous_times.end() ? now : previous->second;
      if (wait.is_suspended) start_time = get_stall_start_time(wait, start_time) + kPollInterval;
      conditions_start_times_.emplace(path, start_time);
      deployment_.get_observations().record_result(check_stall(wait, start_time));
    }
  }
}

std::vector<RequestWait> StallChecker::list_waits() {
  const auto& volumes = deployment_.get_state().volumes;
  std::vector<RequestWait> waits;
  for (SimulatedClient& client : deployment_.get_clients()) {
    for (const auto& [id, attachment] : client.get_attachments()) {
      const Volume* volume = volumes.find(id);
      if (volume == nullptr || volume->is_unconfirmed || attachment.submission_times.empty())
        continue;
      if (const auto wait = find_wait(client, *volume)) waits.push_back(*wait);
    }
  }
  for (const auto& [name, wait] : deployment_.get_observations().lineage_waits) {
    const Volume* volume = volumes.find(wait.volume);
    if (volume == nullptr || has_awaited_blocks(*volume, wait.blocks)) continue;
    if (const auto resolved = resolve_gateway(wait)) waits.push_back(*resolved);
  }
  return waits;
}

std::optional<RequestWait> StallChecker::find_wait(SimulatedClient& client, const Volume& volume) {
  client.exempt_blocks(volume.id, find_awaited_blocks(volume));
  const SimulatedClient::Attachment& attachment = client.get_attachments().at(volume.id);
  const std::optional<Duration> start_time = attachment.get_stall_start_time();
  if (!start_time) return std::nullopt;
  return resolve_gateway({.client = &client,
                          .volume = volume.id,
                          .start_time = *start_time,
                          .guest_handle = client.is_guest() ? attachment.handle.get() : nullptr});
}

std::optional<RequestWait> StallChecker::resolve_gateway(const RequestWait& wait) {
  if (wait.guest_handle == nullptr) return wait;
  const GuestConnection connection = describe_guest_connection(*wait.guest_handle);
  const SimulatedProcess* gateway = find_gateway(*wait.client, connection);
  if (gateway == nullptr) return std::nullopt;
  ++deployment_.get_observations().counters["check.guest_stall"];
  return RequestWait{gateway, wait.volume, std::max(wait.start_time, gateway->get_start_time()),
                     wait.client, connection.is_closed};
}

bool StallChecker::has_awaited_blocks(const Volume& volume, const SequenceRanges& blocks) {
  const Volume* parent = find_parent(deployment_.get_state(), volume);
  return blocks.subtract(find_awaited_blocks(volume)) != blocks ||
         (parent != nullptr && has_awaited_blocks(*parent, blocks));
}

Duration StallChecker::get_stall_start_time(const RequestWait& wait,
                                            Duration conditions_start_time) const {
  return std::max(
      {wait.start_time, conditions_start_time, deployment_.get_observations().last_fault_time});
}

Result<> StallChecker::check_stall(const RequestWait& wait, Duration conditions_start_time) {
  const Duration now = deployment_.get_world().get_time();
  const Duration stall = now - get_stall_start_time(wait, conditions_start_time);
  longest_stall_ = std::max(longest_stall_, stall);
  if (deployment_.get_observations().is_free_of_faults && stall > kMaxFaultFreeStall) {
    return make_violation(
        "containment: {} has waited {:.1f} s for volume {} without a fault in its cell",
        wait.client->get_name(), to_seconds(stall), wait.volume);
  }
  if (stall <= kStallBound) return {};
  return make_violation("stall bound: {} has waited {:.1f} s for volume {} under the conditions",
                        wait.client->get_name(), to_seconds(stall), wait.volume);
}

bool StallChecker::are_conditions_met(const SimulatedProcess& client, const Volume& volume,
                                      const Copy& copy) {
  if (!complete_disks_[volume.id].contains(copy.disk) || !is_usable(copy.disk)) return false;
  const SimulatedServer& server = deployment_.get_server(copy.disk);
  return is_connected(client, server) && reaches_control_plane(client) &&
         reaches_control_plane(server) && reaches_partner(server, volume, copy.disk) &&
         reaches_parent(server, volume);
}

// A clone's primary is a client of its parent.
bool StallChecker::reaches_parent(const SimulatedServer& server, const Volume& volume) {
  const Volume* parent = find_parent(deployment_.get_state(), volume);
  return parent == nullptr || std::ranges::any_of(parent->copies, [&](const Copy& copy) {
           return are_conditions_met(server, *parent, copy);
         });
}

// Any controller that can append may be the leader, so all of those must be reachable.
bool StallChecker::reaches_control_plane(const SimulatedProcess& process) {
  if (deployment_.get_observations().is_control_log_rolled_back) return false;
  SimulatedLog& log = deployment_.get_log();
  const LogConditions& conditions = log.get_conditions();
  if (conditions.error_probability > 0 || conditions.maximum_latency > kMaxLogLatency) {
    return false;
  }
  bool has_controller = false;
  for (const SimulatedController& controller : deployment_.get_controllers()) {
    if (!controller.is_responsive() || !log.is_available_or_replacing_leader(controller.get_host()))
      continue;
    if (!is_connected(process, controller)) return false;
    has_controller = true;
  }
  return has_controller;
}

bool StallChecker::reaches_partner(const SimulatedServer& server, const Volume& volume,
                                   DiskId disk) {
  // A tail that is queued on one link would load any other. One that is not being sent is no load.
  const CopyState* copy = find_open_copy(disk, volume.id);
  const uint64_t tail_bytes =
      copy == nullptr ? 0 : std::min(count_data_bytes(copy->tail), count_queued_bytes(server));
  const auto is_candidate = [&](DiskId candidate) {
    const SimulatedServer& other = deployment_.get_server(candidate);
    return other.get_physical_host() != server.get_physical_host() && is_usable(candidate) &&
           is_connected(server, other, tail_bytes) && reaches_control_plane(other);
  };
  const ClusterState& state = deployment_.get_state();
  if (state.disks.find(volume.primary)->may_share_loss(*state.disks.find(volume.buddy), volume))
    return false;
  const auto may_replace_partner = [&](DiskId member) {
    if (state.disks.find(member)->is_truncated(volume)) return false;
    return !is_restarted(member, volume) || is_vouched(member, volume) ||
           state.disks.find(volume.get_other_member(member))->is_lost;
  };
  if (!volume.is_member(disk)) {
    return std::ranges::any_of(std::array{volume.primary, volume.buddy}, [&](DiskId member) {
      return is_candidate(member) && may_replace_partner(member);
    });
  }
  if (is_candidate(volume.get_other_member(disk))) return true;
  return may_replace_partner(disk) && std::ranges::any_of(state.disks, [&](const auto& entry) {
           return is_candidate(entry.first);
         });
}

uint64_t StallChecker::count_queued_bytes(const SimulatedServer& server) {
  const Duration now = deployment_.get_world().get_time();
  double queued_bytes = 0;
  for (const SimulatedServer& other : deployment_.get_servers()) {
    const auto& link = deployment_.get_network().get_link(server.get_host(), other.get_host());
    queued_bytes += to_seconds(std::max(link.own_queue.busy_until, now) - now) *
                    static_cast<double>(link.conditions.bytes_per_second);
  }
  return static_cast<uint64_t>(queued_bytes);
}

// The commit can follow a restart by any time, so only the promise tells which incarnation made it.
bool StallChecker::is_restarted(DiskId disk, const Volume& volume) const {
  return !promises_.contains({volume.epoch, deployment_.get_state().disks.find(disk)->incarnation});
}

// Only the partner's log tells whether a damaged tail entry was committed.
bool StallChecker::is_vouched(DiskId disk, const Volume& volume) {
  const CopyState* copy = find_open_copy(disk, volume.id);
  return deployment_.get_state().disks.find(disk)->is_vouched && copy != nullptr &&
         find_last_damaged_sequence(*copy) == 0;
}

const CopyState* StallChecker::find_open_copy(DiskId disk, VolumeId volume) {
  for (const Store* store : deployment_.get_server(disk).list_stores()) {
    if (store->get_disk_id() == disk) return store->find_copy(volume);
  }
  return nullptr;
}

// Only the guest could replace a connection whose retransmissions have backed off.
const SimulatedProcess* StallChecker::find_gateway(const SimulatedProcess& guest,
                                                   const GuestConnection& connection) {
  const SimulatedGateway& gateway =
      *std::ranges::find_if(deployment_.get_gateways(), [&](const SimulatedGateway& candidate) {
        return connection.gateway_address.starts_with(candidate.get_name() + ":");
      });
  const bool is_reached =
      !connection.is_refused && !gateway.is_shutting_down() && is_connected(guest, gateway) &&
      !deployment_.get_network().is_backing_off(guest.get_host(), gateway.get_host());
  return is_reached ? &gateway : nullptr;
}

// A copy needs the controller to check its disk after a restart, and to tell it which log to keep.
SequenceRanges StallChecker::find_awaited_blocks(const Volume& volume) {
  SequenceRanges awaited_blocks;
  for (const DiskId member : complete_disks_[volume.id]) {
    // A truncated log may lack it.
    if (deployment_.get_state().disks.find(member) == nullptr) continue;
    const SimulatedServer& server = deployment_.get_server(member);
    const auto is_absent = [&](const Copy& copy) {
      const SimulatedServer& other = deployment_.get_server(copy.disk);
      return !is_usable(copy.disk) || !is_connected(server, other) || !reaches_control_plane(other);
    };
    const CopyState* copy = find_open_copy(member, volume.id);
    if (copy == nullptr) continue;
    const SequenceRanges blocks = load_damaged_blocks(*copy);
    if (!blocks.empty() && std::ranges::any_of(volume.copies, is_absent))
      awaited_blocks.add(blocks);
  }
  return awaited_blocks;
}

bool StallChecker::is_usable(DiskId disk) {
  const SimulatedServer& server = deployment_.get_server(disk);
  return !deployment_.get_state().disks.find(disk)->is_lost &&
         !deployment_.get_observations().damaged_disks.contains(disk) &&
         !server.is_shutting_down() && std::ranges::none_of(server.list_stores(), is_exhausted) &&
         is_working(server.get_host().get_disk().get_conditions());
}

bool StallChecker::is_connected(const SimulatedProcess& first, const SimulatedProcess& second,
                                uint64_t load_bytes) {
  SimulatedNetwork& network = deployment_.get_network();
  const Duration now = deployment_.get_world().get_time();
  const auto& forward_link = network.get_link(first.get_host(), second.get_host());
  const auto& reverse_link = network.get_link(second.get_host(), first.get_host());
  const auto forward = get_max_delay(network, forward_link, now, load_bytes);
  const auto reverse = get_max_delay(network, reverse_link, now);
  // A round trip counts one retransmission, even if both directions lose packets.
  const bool is_lossy =
      forward_link.conditions.loss_probability > 0 || reverse_link.conditions.loss_probability > 0;
  return first.is_responsive() && second.is_responsive() && forward && reverse &&
         *forward + *reverse + (is_lossy ? kMinRetransmissionTimeout : 0s) <= kMaxRoundTrip;
}

}  // namespace buddy
