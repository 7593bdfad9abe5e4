#include "fleet/fleet_model.h"

#include <cmath>
#include <numbers>
#include <numeric>

#include "fleet/fleet_layout.h"
#include "fleet/model_server.h"
#include "health/channel_monitor.h"
#include "rpc/timing.h"

namespace buddy::fleet {
namespace {

constexpr double kRateSigma = 2;
constexpr double kMinRequestsPerSecond = 1e-6;
// Every fifth volume bursts, about once an hour.
constexpr uint64_t kBurstingVolumeStride = 5;
constexpr double kBurstsPerSecond = 1.0 / 3600;
constexpr double kBurstFactor = 100;
constexpr Duration kDirectiveDuration = 1s;
// The proposer's sync, and the round trip with the candidate's sync.
constexpr double kPrepareLatencyCount = 2;

double generate_uniform(Random& random) {
  return (static_cast<double>(random.generate() >> 11) + 0.5) * 0x1p-53;
}

double generate_lognormal(Random& random) {
  const double radius = std::sqrt(-2 * std::log(generate_uniform(random)));
  return std::exp(kRateSigma * radius * std::cos(2 * std::numbers::pi * generate_uniform(random)));
}

// Each cell has volumes in proportion to its servers.
std::vector<size_t> list_first_volume_indexes(const FleetScenario& scenario) {
  std::vector<size_t> indexes(scenario.cell_count + 1);
  for (uint32_t server = 0; server < scenario.server_count; ++server)
    ++indexes[to_integer(locate_server(scenario, server).cell) + 1];
  std::partial_sum(indexes.begin(), indexes.end(), indexes.begin());
  for (size_t& index : indexes) index = index * scenario.volume_count / scenario.server_count;
  return indexes;
}

}  // namespace

FleetModel::FleetModel(SimulatedWorld& world, const FleetScenario& scenario)
    : world_(world),
      scenario_(scenario),
      load_(scenario),
      volumes_(scenario.volume_count),
      first_volume_indexes_(list_first_volume_indexes(scenario)) {
  Random random(scenario.seed);
  double rate_sum = 0;
  uint32_t cell = 0;
  for (size_t index = 0; index < volumes_.size(); ++index) {
    ModelVolume& volume = volumes_[index];
    while (index >= first_volume_indexes_[cell + 1]) ++cell;
    const uint64_t block_count = random.generate_between(scenario.min_volume_bytes / kBlockBytes,
                                                         scenario.max_volume_bytes / kBlockBytes);
    volume.id = make_volume_id(CellId{cell}, index - first_volume_indexes_[cell] + 1);
    volume.size_bytes = block_count * kBlockBytes;
    volume.working_set_blocks =
        static_cast<double>(block_count) * scenario.working_set_percent / 100;
    rate_sum += volume.writes_per_second = generate_lognormal(random);
  }
  for (ModelVolume& volume : volumes_) {
    set_write_rate(volume, volume.writes_per_second * scenario.writes_per_second / rate_sum);
  }
  counters_.stalled_volume_count = volumes_.size();
}

FleetModel::~FleetModel() = default;

bool FleetModel::is_connected(DiskId first, DiskId second) {
  return get_server(first).is_up() && get_server(second).is_up() &&
         !silent_links_.contains(std::minmax(first, second));
}

bool FleetModel::is_reported_reachable(DiskId observer, DiskId peer) {
  return !get_server(peer).is_suspected() && !silent_links_.contains(std::minmax(observer, peer));
}

void FleetModel::set_servers_up(const std::vector<DiskId>& disks, bool is_up) {
  for (const DiskId disk : disks) get_server(disk).set_up(is_up);
  for (const DiskId disk : disks) {
    for (const VolumeId id : get_server(disk).get_volumes()) {
      handle_member_change(get_volume(to_integer(id)), disk, is_up);
    }
    update_volumes_of(disk);
    // An idle link notices a failure one timeout after its next ping, and a return with the next
    // retransmission.
    const Duration delay = is_up
                               ? world_.get_random().generate_between(0ms, 2 * kHeartbeatInterval)
                               : ChannelMonitor::kLimits.min_timeout +
                                     world_.get_random().generate_between(0ms, kHeartbeatInterval);
    world_.schedule(delay, [this, disk] {
      get_server(disk).set_suspected(!get_server(disk).is_up());
      update_volumes_of(disk);
    });
  }
  for (const auto& server : servers_) server->update_flows();
}

void FleetModel::handle_member_change(ModelVolume& volume, DiskId disk, bool is_up) {
  volume.advance_log(world_.get_time());
  if (is_up && volume.failure_sequence && volume.find_copy(disk)->has_base_data) {
    counters_.changed_bytes +=
        volume.count_changed_bytes(volume.last_sequence - *volume.failure_sequence);
    volume.failure_sequence.reset();
  }
  if (is_up || (disk != volume.primary && disk != volume.buddy)) return;
  PairLoad* load = volume.load;
  set_load(volume, nullptr);
  volume.group = kAffected;
  set_load(volume, load);
  if (!volume.failure_sequence) volume.failure_sequence = volume.last_sequence;
  if (get_server(disk).has_restarted()) volume.is_paired = false;
  volume.is_outside_bound |= !(volume.is_primary_complete && get_server(volume.primary).is_up()) &&
                             !(volume.is_buddy_complete && get_server(volume.buddy).is_up());
}

void FleetModel::update_volumes_of(DiskId disk) {
  for (const VolumeId id : get_server(disk).get_volumes())
    update_volume(get_volume(to_integer(id)));
}

ModelCopy& FleetModel::add_copy(ModelVolume& volume, DiskId disk) {
  if (ModelCopy* copy = volume.find_copy(disk)) return *copy;
  get_server(disk).add_volume(volume.id);
  return volume.copies.emplace_back(ModelCopy{.disk = disk});
}

void FleetModel::handle_view(DiskId receiver, const proto::VolumeView& view) {
  ModelVolume& volume = get_volume(view.volume());
  if (view.epoch() < volume.epoch) return;
  volume.advance_log(world_.get_time());
  if (view.epoch() > volume.epoch) {
    ++counters_.reconfiguration_count;
    // The prefill precedes the run.
    if (volume.epoch == 0)
      volume.last_sequence = static_cast<double>(volume.size_bytes) / kBlockBytes;
    volume.is_paired = volume.is_primary_complete = volume.is_buddy_complete = false;
    volume.directed_member = volume.reporter = {};
    volume.requester.reset();
    if (volume.proposal && volume.proposal->epoch < view.epoch()) volume.proposal.reset();
  }
  volume.epoch = view.epoch();
  volume.primary = DiskId{view.primary()};
  volume.buddy = DiskId{view.buddy()};
  volume.is_primary_complete |= view.is_primary_complete();
  volume.is_buddy_complete |= view.is_buddy_complete();
  for (ModelCopy& copy : volume.copies) {
    copy.has_base_data |= (copy.disk == volume.primary && volume.is_primary_complete) ||
                          (copy.disk == volume.buddy && volume.is_buddy_complete);
  }
  if (volume.proposal && volume.proposal->epoch == view.epoch() && view.epoch() != 0 &&
      volume.proposal->proposer == receiver) {
    volume.proposal.reset();
    volume.is_paired = true;
  }
  update_volume(volume);
}

void FleetModel::handle_grant(DiskId receiver, const proto::Grant& grant) {
  ModelVolume& volume = get_volume(grant.volume());
  if (volume.proposal && volume.proposal->epoch == grant.epoch()) return;
  if (!volume.requester || !volume.requester->is_awaiting(grant.attempt())) {
    return abandon_grant(receiver, grant.volume(), grant.epoch());
  }
  volume.requester->finish_attempt();
  volume.proposal = {receiver, grant.attempt(), grant.epoch()};
  volume.is_paired = false;
  add_copy(volume, receiver).promise = grant.epoch();
  update_service(volume);

  const DiskId candidate{grant.candidate()};
  const PairLoad& pair = load_.get_pair(get_server_index(receiver), get_server_index(candidate));
  Duration delay =
      from_seconds(kPrepareLatencyCount * (LoadModel::kBaseLatencySeconds + pair.delay_seconds));
  if (!is_connected(receiver, candidate) && is_reported_reachable(receiver, candidate)) {
    delay = kHeartbeatInterval;
  }
  world_.schedule(delay, [this, &volume, epoch = grant.epoch(), candidate] {
    finish_prepare(volume, epoch, candidate);
  });
}

void FleetModel::finish_prepare(ModelVolume& volume, uint64_t epoch, DiskId candidate) {
  if (!volume.proposal || volume.proposal->epoch != epoch) return;
  if (!is_connected(volume.proposal->proposer, candidate)) {
    abandon_grant(volume.proposal->proposer, to_integer(volume.id), epoch);
    get_server(volume.proposal->proposer).add_peer(candidate);
    volume.proposal.reset();
  } else {
    add_copy(volume, candidate).promise = epoch;
    volume.proposal->is_committing = true;
  }
  update_volume(volume);
}

void FleetModel::handle_refusal(const proto::Refusal& refusal) {
  ModelVolume& volume = get_volume(refusal.volume());
  if (volume.proposal && volume.proposal->attempt == refusal.attempt()) {
    if (!volume.proposal->is_committing) return;
    volume.proposal.reset();
  } else if (!volume.requester || !volume.requester->is_awaiting(refusal.attempt())) {
    return;
  }
  if (volume.requester) volume.requester->handle_refusal(refusal);
  update_volume(volume);
}

void FleetModel::handle_directive(DiskId receiver, const proto::Directive& directive) {
  ModelVolume& volume = get_volume(directive.volume());
  if (directive.epoch() != volume.epoch) return;
  volume.directed_member = receiver;
  volume.directive_end_time = world_.get_time() + kDirectiveDuration;
  update_volume(volume);
}

void FleetModel::handle_release(DiskId receiver, const proto::Release& release) {
  ModelVolume& volume = get_volume(release.volume());
  const auto copy = std::ranges::find(volume.copies, receiver, &ModelCopy::disk);
  if (copy == volume.copies.end() || release.number() <= copy->promise) return;
  get_server(receiver).erase_volume(volume.id, copy->reported_bytes);
  volume.copies.erase(copy);
}

void FleetModel::update_volume(ModelVolume& volume) {
  update_service(volume);
  if (volume.proposal && !get_server(volume.proposal->proposer).is_up()) volume.proposal.reset();
  volume.proposal ? send_commit_if_due(volume, *volume.proposal) : send_report_if_due(volume);
}

// Only one member reports. The controller decides, and waits for the other if that is better.
std::pair<DiskId, PairReport> FleetModel::choose_report(const ModelVolume& volume) {
  const bool is_buddy_preferred = volume.is_buddy_complete && !volume.is_primary_complete;
  const bool is_primary_up = get_server(volume.primary).is_up();
  const bool is_buddy_up = get_server(volume.buddy).is_up();
  if (!is_primary_up && (!is_buddy_up || volume.epoch == 0)) return {};
  const bool is_buddy = is_buddy_up && (is_buddy_preferred || !is_primary_up);
  const DiskId proposer = is_buddy ? volume.buddy : volume.primary;
  const DiskId partner = is_buddy ? volume.primary : volume.buddy;

  const bool is_reachable = is_reported_reachable(proposer, partner);
  if (is_reachable && (!is_primary_up || !is_buddy_up)) return {};
  const bool has_handover_request =
      !is_primary_up &&
      world_.get_time() >= volume.request_time + ChannelMonitor::kLimits.min_timeout;
  const PairReport report{
      .has_epoch_ended = !volume.is_paired,
      .partner_health = is_reachable ? Health::kHealthy : Health::kUnreachable,
      .client_health = has_handover_request ? Health::kUnreachable : Health::kHealthy,
      .is_primary_incomplete = !volume.is_primary_complete,
      .is_directed =
          volume.directed_member != DiskId{} && world_.get_time() < volume.directive_end_time};
  if (!report.is_needed()) return {};
  return {report.is_directed && !report.is_stalled() ? volume.directed_member : proposer, report};
}

void FleetModel::send_report_if_due(ModelVolume& volume) {
  const auto [reporter, report] = choose_report(volume);
  if (std::exchange(volume.reporter, reporter) != reporter) volume.requester.reset();
  if (reporter == DiskId{}) return;
  ModelServer& server = get_server(reporter);
  if (!volume.requester) volume.requester = std::make_unique<GrantRequester>(server, volume.id);
  server.watch_volume(volume.id);
  const Demand demand = reporter != volume.primary || !volume.is_paired ? Demand::kUnknown
                        : world_.get_time() >= volume.request_time      ? Demand::kWaiting
                                                                        : Demand::kNone;
  const auto retry_time =
      volume.requester->send_request_if_due(report, Epoch{volume.epoch}, demand);
  if (retry_time && std::exchange(volume.retry_time, *retry_time) != *retry_time) {
    world_.schedule(*retry_time - server.get_runtime().get_time(),
                    [this, &volume] { update_volume(volume); });
  }
}

void FleetModel::send_commit_if_due(ModelVolume& volume, ModelProposal& proposal) {
  ModelServer& server = get_server(proposal.proposer);
  const uint64_t session = server.get_control_session();
  if (!proposal.is_committing || session == 0 ||
      (session == proposal.sent_session && world_.get_time() < proposal.repeat_time)) {
    return;
  }
  proposal.sent_session = session;
  proposal.repeat_time = world_.get_time() + kAttemptTimeout / 2;
  proto::CommitRequest& request = *server.get_control_batch().add_commit_requests();
  request.set_volume(to_integer(volume.id));
  request.set_attempt(proposal.attempt);
  request.set_epoch(proposal.epoch);
  request.set_start_sequence(static_cast<Sequence>(volume.last_sequence));
}

void FleetModel::abandon_grant(DiskId proposer, uint64_t volume, uint64_t epoch) {
  proto::AbandonedGrant& grant = *get_server(proposer).get_control_batch().add_abandoned_grants();
  grant.set_volume(volume);
  grant.set_epoch(epoch);
}

void FleetModel::update_service(ModelVolume& volume) {
  const bool is_exposed = !volume.is_primary_complete || !volume.is_buddy_complete ||
                          !get_server(volume.primary).is_up() || !get_server(volume.buddy).is_up();
  counters_.exposed_volume_count +=
      int{is_exposed} - int{std::exchange(volume.is_exposed, is_exposed)};

  const bool is_serving = volume.is_paired && volume.is_primary_complete &&
                          volume.route_epoch >= volume.epoch &&
                          is_connected(volume.primary, volume.buddy);
  if (is_serving == (volume.load != nullptr)) return;
  const Duration now = world_.get_time();
  if (is_serving) {
    --counters_.stalled_volume_count;
    count_stall_latency(volume);
    set_load(volume,
             &load_.get_pair(get_server_index(volume.primary), get_server_index(volume.buddy)));
  } else {
    ++counters_.stalled_volume_count;
    volume.stall_start_time = volume.stall_counted_time = now;
    set_load(volume, nullptr);
    const Duration delay = draw_request_delay(volume);
    volume.request_time = now + delay;
    // A later request finds the report sent.
    if (delay > 0s && delay < kAttemptTimeout)
      world_.schedule(delay, [this, &volume] { update_volume(volume); });
  }
}

Duration FleetModel::draw_request_delay(const ModelVolume& volume) {
  if (to_integer(volume.id) % 100 < scenario_.probe_percent) return 0s;
  const double seconds = -std::log(generate_uniform(world_.get_random())) /
                         std::max(volume.writes_per_second, kMinRequestsPerSecond);
  return from_seconds(seconds);
}

// A write that arrives during a stall waits for half of it on average.
void FleetModel::count_stall_latency(ModelVolume& volume) {
  const Duration now = world_.get_time();
  const Duration stall = now - volume.stall_start_time;
  const double seconds = to_seconds(now - std::exchange(volume.stall_counted_time, now));
  counters_.latencies[volume.group].add_writes(to_seconds(stall + 1ns) / 2,
                                               volume.writes_per_second * seconds);
  volume.longest_stall = std::max(volume.longest_stall, now - volume.request_time);
}

void FleetModel::set_load(ModelVolume& volume, PairLoad* load) {
  volume.advance_log(world_.get_time());
  if (volume.load != nullptr)
    volume.load->writes_per_second[volume.group] -= volume.writes_per_second;
  volume.load = load;
  if (load != nullptr) load->writes_per_second[volume.group] += volume.writes_per_second;
}

void FleetModel::set_write_rate(ModelVolume& volume, double writes_per_second) {
  PairLoad* load = volume.load;
  set_load(volume, nullptr);
  volume.writes_per_second =
      std::min<double>(writes_per_second, scenario_.max_volume_writes_per_second);
  set_load(volume, load);
}

void FleetModel::start_bursts() {
  Random& random = world_.get_random();
  const uint64_t bursting_count = divide_rounding_up(volumes_.size(), kBurstingVolumeStride);
  const double expected_count = kBurstsPerSecond * static_cast<double>(bursting_count);
  for (auto count = static_cast<uint64_t>(expected_count + generate_uniform(random)); count > 0;
       --count) {
    ModelVolume& volume = volumes_[random.generate_below(bursting_count) * kBurstingVolumeStride];
    const double normal_rate = volume.writes_per_second;
    set_write_rate(volume, normal_rate * kBurstFactor);
    world_.schedule(random.generate_between(1s, 10s),
                    [this, &volume, added_rate = volume.writes_per_second - normal_rate] {
                      set_write_rate(volume, volume.writes_per_second - added_rate);
                    });
  }
}

void FleetModel::advance_second() {
  start_bursts();
  for (const auto& server : servers_) server->offer_fills();
  load_.update();

  // By index, because silencing a link may add pairs.
  for (size_t index = 0; index < load_.get_pairs().size(); ++index) {
    const PairLoad& pair = load_.get_pairs()[index];
    double write_count = 0;
    for (const VolumeGroup group : {kUnaffected, kAffected}) {
      if (pair.writes_per_second[group] < 1e-6) continue;
      counters_.latencies[group].add_writes(pair.delay_seconds, pair.writes_per_second[group]);
      write_count += pair.writes_per_second[group];
    }
    // A link falls silent if a heartbeat is delayed by more than the timeout less the interval.
    const double margin = to_seconds(kFailureTimeout - kHeartbeatInterval);
    if (write_count > 0 && pair.network_delay_seconds > margin / 20 &&
        world_.get_random().generate_bool(std::exp(-margin / pair.network_delay_seconds))) {
      silence_link(pair);
    }
  }
  for (const auto& server : servers_) server->apply_load();
}

void FleetModel::silence_link(const PairLoad& pair) {
  const ServerPair link = std::minmax(DiskId{pair.primary_index + 1}, DiskId{pair.buddy_index + 1});
  if (!silent_links_.insert(link).second) return;
  ++counters_.false_suspicion_count;
  update_volumes_of(link.first);
  world_.schedule(kFailureTimeout + from_seconds(pair.network_delay_seconds), [this, link] {
    silent_links_.erase(link);
    update_volumes_of(link.first);
  });
}

}  // namespace buddy::fleet
