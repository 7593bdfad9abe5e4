#include "simulator/schedule/schedule.h"

#include <set>

#include "checkers/violation.h"
#include "control/space/space_ledger.h"
#include "replication/reconfiguration/damaged_tail.h"
#include "simulator/schedule/cell_schedule.h"
#include "simulator/schedule/fault_injector.h"
#include "simulator/schedule/gray_faults.h"
#include "simulator/schedule/lineage_workload.h"
#include "simulator/schedule/release_mixer.h"
#include "simulator/schedule/restore_faults.h"
#include "simulator/schedule/workload.h"

namespace buddy {
namespace {

constexpr uint64_t kConvergenceBudget = kMiB;
constexpr Duration kRemovalTimeout = 30s;
constexpr Duration kRegistrationTimeout = 10s;
constexpr Duration kRequestTimeout = 60s;
constexpr std::string_view kVouchAdvice = "run `buddy vouch` if";
constexpr double kRestoreProbability = 0.15;
// The seeds that are multiples of this begin with a gray fault.
constexpr uint64_t kGrayFaultPeriod = 11;
// Of this many consecutive seeds, one upgrades to the next release, and one from the previous.
constexpr uint64_t kMixedReleasePeriod = 5;

struct Upgrade {
  VersionRange from;
  VersionRange to;
};

std::optional<Upgrade> select_upgrade(uint64_t seed, bool holds_faults) {
  if (holds_faults) return std::nullopt;
  if (seed % kMixedReleasePeriod == 0) return Upgrade{kReleaseVersions, kTestReleaseVersions};
  if (seed % kMixedReleasePeriod == 3) return Upgrade{kPreviousReleaseVersions, kReleaseVersions};
  return std::nullopt;
}

template <typename Value>
Value select_value(Random& random, std::initializer_list<Value> values) {
  return random.select_element(values);
}

// The waits and budgets are scaled down with the volumes. The protocol's timeouts are not.
proto::ClusterSettings generate_settings(Random& random) {
  proto::ClusterSettings settings;
  const auto budget = select_value(random, {64 * kKiB, 256 * kKiB, kMiB, 100 * kMiB});
  // The workload's gaps are small. Paused re-copy stands for those that outlast the stall bound.
  settings.set_server_bytes_per_second(random.generate_bool(0.2) ? 0 : budget);
  settings.set_rack_bytes_per_second(budget * random.generate_between(1, 3));
  settings.set_zone_bytes_per_second(budget * random.generate_between(1, 4));
  const auto wait_seconds = select_value(random, {1U, 4U, 10U, 900U});
  settings.set_server_wait_seconds(wait_seconds);
  settings.set_outage_wait_seconds(wait_seconds * 2);
  settings.set_maintenance_wait_seconds(wait_seconds * 3);
  settings.set_hold_down_seconds(select_value(random, {0U, 1U, 5U}));
  settings.set_max_hold_down_seconds(settings.hold_down_seconds() * 2);
  settings.set_partner_count(select_value(random, {2U, 16U}));
  settings.set_is_rebalance_enabled(random.generate_bool(0.5));
  settings.set_is_latency_feedback_enabled(random.generate_bool(0.8));
  return settings;
}

bool has_damaged_tail(SimulatedCluster& cluster, DiskId disk, VolumeId volume) {
  return std::ranges::any_of(cluster.get_server(disk).list_stores(), [&](const Store* store) {
    const CopyState* copy = store->get_disk_id() == disk ? store->find_copy(volume) : nullptr;
    return copy != nullptr && find_last_damaged_sequence(*copy) != 0;
  });
}

// Whether a truncated member's partner cannot supply the dropped writes. Bad sectors are permanent.
bool needs_forced_vouch(SimulatedCluster& cluster, const Volume& volume) {
  const auto& disks = cluster.get_state().disks;
  return std::ranges::any_of(std::array{volume.primary, volume.buddy}, [&](DiskId partner) {
    const Disk& member = *disks.find(volume.get_other_member(partner));
    return disks.find(partner)->is_lost || member.may_share_loss(*disks.find(partner), volume) ||
           (member.is_truncated(volume) && has_damaged_tail(cluster, partner, volume.id));
  });
}

// Invariant 6 needs capacity, but the controller admits volumes until no further copy fits. If one
// disk could not hold every volume, this adds servers that together can.
void add_missing_capacity(SimulatedCluster& cluster) {
  const ClusterState& state = cluster.get_state();
  uint64_t total_bytes = 0;
  for (const auto& [id, volume] : state.volumes) total_bytes += volume.get_reserved_bytes();
  const uint64_t disk_bytes = SpaceLedger(state.settings, *state.disks_by_index.front(), {})
                                  .get_limit_bytes(/*is_rebuild=*/false);
  if (total_bytes <= disk_bytes) return;
  for (uint64_t count = divide_rounding_up(total_bytes, disk_bytes); count > 0; --count) {
    ++cluster.get_observations().counters["convergence.added_server"];
    cluster.add_server();
  }
}

Result<> run_phases(SimulatedCluster& cluster, bool holds_faults,
                    std::optional<LineageWorkload>& lineage) {
  Random& random = cluster.get_world().get_random();
  cluster.set_sample_probabilities(/*for_acknowledgements=*/0.01, /*for_records=*/0.2);
  randomize_environment(cluster);
  const std::optional<Upgrade> upgrade = select_upgrade(cluster.get_options().seed, holds_faults);
  if (upgrade) cluster.get_world().set_new_host_versions(upgrade->to);
  Workload workload(cluster);
  RETURN_IF_ERROR(create_volumes(cluster, workload));

  if (random.generate_bool(0.3)) RETURN_IF_ERROR(lineage.emplace(cluster).start());

  FaultInjector injector(cluster, workload);
  workload.start();
  const FaultRepair repair_gray_fault =
      cluster.get_options().seed % kGrayFaultPeriod == 0 ? run_gray_fault(cluster) : [] {};
  injector.start();
  if (holds_faults) {
    for (int round = 0; round < 3; ++round) {
      cluster.run_for(random.generate_between(1s, 10s));
      injector.hold_faults(StallChecker::kStallBound + 500ms);
    }
  } else {
    std::optional<ReleaseMixer> mixer;
    if (upgrade) mixer.emplace(cluster, upgrade->from, upgrade->to);
    cluster.run_for(random.generate_between(5s, 30s));
  }
  cluster.check_all_copies();

  injector.stop();
  repair_gray_fault();
  RETURN_IF_ERROR(restore_service(cluster));
  // The load continues for longer than the stall bound.
  cluster.run_for(StallChecker::kStallBound + 1s);
  admit_empty_disks(cluster);
  workload.stop();
  if (lineage) RETURN_IF_ERROR(lineage->finish());
  return cluster.verify_convergence();
}

}  // namespace

ClusterOptions generate_options(uint64_t seed) {
  Random random(~seed);
  // Above 32 disks, a server keeps links only to its partners.
  const bool is_large = random.generate_bool(0.03);
  ClusterOptions options{
      .server_count = is_large ? 18U : select_value(random, {3U, 4U, 4U, 5U, 6U}),
      .zone_count = select_value(random, {1U, 2U, 3U, 3U, 3U}),
      .loop_count = is_large ? 2U : select_value(random, {1U, 1U, 1U, 1U, 1U, 2U}),
      .client_count = 2,
      .seed = seed,
      // A small store has small segments, and so checkpoints and cleans often.
      .capacity_bytes = select_value(random, {32 * kMiB, 32 * kMiB, 128 * kMiB, 4 * kTiB}),
      .cache_bytes = select_value(random, {256 * kKiB, kMiB, 64 * kMiB}),
      .io_timeout = select_value<Duration>(random, {2s, 8s, 30min}),
      .snapshot_interval_records = select_value(random, {5UL, 30UL, 5000UL}),
      .settings = generate_settings(random),
      .gateway_count = select_value(random, {0U, 0U, 2U}),
      .may_guests_force = random.generate_bool(0.5)};
  // With three zones, each zone is one host. Otherwise the zones are no guide to the hosts.
  if (options.server_count > 4 && random.generate_bool(0.5)) options.host_count = 3;
  options.settings.set_overcommit_percent(select_value(random, {100U, 100U, 200U}));
  return options;
}

void randomize_environment(SimulatedCluster& cluster) {
  Random& random = cluster.get_world().get_random();
  SimulatedNetwork& network = cluster.get_network();
  network.set_conditions({.maximum_delay = select_value<Duration>(random, {200us, 2ms, 15ms}),
                          .split_probability = select_value(random, {0.0, 0.05, 0.3})});
  network.set_max_retransmission_timeout(select_value<Duration>(random, {200ms, 2s, 10s}));
  const bool has_drift = random.generate_bool(0.5);
  for (SimulatedHost& host : cluster.get_world().get_hosts()) {
    host.get_disk().set_conditions(
        {.maximum_latency = select_value<Duration>(random, {300us, 300us, 10ms})});
    if (has_drift) host.set_clock_drift(select_value(random, {-40'000, 0, 40'000}));
  }
}

Result<> create_volumes(SimulatedCluster& cluster, Workload& workload) {
  Random& random = cluster.get_world().get_random();
  for (int count = select_value(random, {1, 1, 2, 4}); count > 0; --count) {
    // An odd size leaves a partial last block.
    const VolumeId volume = cluster.create_volume(
        select_value(random, {kMiB, cluster.get_options().capacity_bytes / 16 + 1536}));
    RETURN_IF_ERROR(Result<>(cluster.get_verdict()));
    if (random.generate_bool(0.7)) RETURN_IF_ERROR(workload.prefill_volume(volume));
    // Guests cannot force their way in, so they need a free volume.
    SimulatedClient& client = cluster.get_clients().front();
    if (!cluster.get_gateways().empty() && client.find_usable_attachment(volume) != nullptr) {
      client.detach_volume(volume);
    }
  }
  return {};
}

void admit_empty_disks(SimulatedCluster& cluster) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply = cluster.execute_request(request);
  if (!reply) return;
  const bool is_force_needed = std::ranges::any_of(
      cluster.get_state().volumes,
      [&](const auto& entry) { return needs_forced_vouch(cluster, entry.second); });
  for (const proto::Finding& finding : reply->status().findings()) {
    if (finding.code() == "truncated_copies_wait" && is_force_needed)
      return vouch_for_intact_disks(cluster);
    if (finding.code() == "server_refused" &&
        finding.message().find(kVouchAdvice) != std::string::npos)
      return vouch_for_intact_disks(cluster);
  }
}

bool finish_pending_requests(SimulatedCluster& cluster) {
  const auto is_idle = [&] { return cluster.get_administrator().is_idle(); };
  if (cluster.run_until(is_idle, kRequestTimeout / 2)) return true;
  // The reply to a creation awaits the volume's start, which needs working active servers on two
  // hosts, and a member that the operator has admitted if its disk was replaced.
  admit_empty_disks(cluster);
  const auto& records = cluster.get_state().servers;
  std::set<uint32_t> active_hosts;
  std::vector<std::string> inactive_names;
  for (const SimulatedServer& server : cluster.get_servers()) {
    const auto record = records.find(server.get_name());
    if (server.is_destroyed() || record == records.end()) continue;
    if (record->second.mode == proto::MODE_ACTIVE) {
      active_hosts.insert(record->second.host_index);
    } else if (record->second.mode != proto::MODE_REMOVED) {
      inactive_names.push_back(server.get_name());
    }
  }
  if (active_hosts.size() < 2) {
    for (const std::string& name : inactive_names)
      cluster.get_administrator().submit_request(make_mode_request(name, proto::MODE_ACTIVE));
  }
  return cluster.run_until(is_idle, kRequestTimeout / 2);
}

Result<> set_server_mode(SimulatedCluster& cluster, const SimulatedServer& server,
                         proto::ServerMode mode) {
  const Duration deadline = cluster.get_world().get_time() + kRemovalTimeout;
  proto::AdminRequest request = make_mode_request(server.get_name(), mode);
  while (true) {
    const auto reply = cluster.execute_request(request);
    if (reply) return {};
    if (!cluster.get_verdict() || cluster.get_world().get_time() > deadline)
      return tl::unexpected(reply.error());
    const auto has_message = [&](std::string_view text) {
      return reply.error().message.find(text) != std::string::npos;
    };
    if (has_message(kVouchAdvice)) {
      vouch_for_intact_disks(cluster);
    } else if (has_message("--clear-report")) {
      proto::AdminRequest clearing;
      clearing.mutable_clear_saved_tails();
      RETURN_IF_ERROR(cluster.execute_request(clearing));
    } else if (has_message("unconfirmed after a restore")) {
      // No other server reports a volume that was deleted after the backup.
      request.mutable_set_server_mode()->set_is_forced(true);
    }
    cluster.run_for(1s);
  }
}

Result<> resume_recopy(SimulatedCluster& cluster) {
  if (cluster.get_state().settings.server_bytes_per_second() != 0) return {};
  return cluster.execute_request(make_budget_request(kConvergenceBudget)).map([](const auto&) {});
}

Result<> restore_service(SimulatedCluster& cluster) {
  for (SimulatedProcess* process : cluster.list_processes()) process->start();
  repair_outlier_disks(cluster);
  if (!finish_pending_requests(cluster)) {
    return make_violation("convergence: an administrative request is never answered");
  }
  RETURN_IF_ERROR(resume_recopy(cluster));
  add_missing_capacity(cluster);
  for (const SimulatedServer& server : cluster.get_servers()) {
    const auto record = cluster.get_state().servers.find(server.get_name());
    const auto mode = server.is_destroyed() ? proto::MODE_REMOVED : proto::MODE_ACTIVE;
    if (record == cluster.get_state().servers.end() || record->second.mode == mode) continue;
    RETURN_IF_ERROR(set_server_mode(cluster, server, mode));
  }
  const auto is_unregistered = [&](const SimulatedServer& server) {
    return !server.is_destroyed() && !cluster.is_registered(server);
  };
  const Duration deadline = cluster.get_world().get_time() + kRegistrationTimeout;
  // A server that has only just started still counts as registered with its previous disk.
  do {
    cluster.run_for(1s);
    admit_empty_disks(cluster);
  } while (cluster.get_verdict() && cluster.get_world().get_time() < deadline &&
           std::ranges::any_of(cluster.get_servers(), is_unregistered));
  return {};
}

ScheduleResult run_schedule(uint64_t seed, const ScheduleOptions& schedule_options) {
  if (schedule_options.cell_count > 1) return run_cell_schedule(seed, schedule_options);
  ClusterOptions options = generate_options(seed);
  options.is_verbose = schedule_options.is_verbose;
  if (const std::optional<Upgrade> upgrade = select_upgrade(seed, schedule_options.holds_faults))
    options.versions = upgrade->from;
  SimulatedCluster cluster(std::move(options));
  Observations& observations = cluster.get_observations();
  std::optional<LineageWorkload> lineage;
  observations.record_result(run_phases(cluster, schedule_options.holds_faults, lineage));
  const bool is_restore_drawn = cluster.get_world().get_random().generate_bool(kRestoreProbability);
  if (observations.verdict && (is_restore_drawn || schedule_options.always_restores)) {
    observations.record_result(run_control_plane_restore(cluster, lineage ? &*lineage : nullptr));
  }

  const SimulatedWorld& world = cluster.get_world();
  observations.counters["world.event"] = world.get_event_count();
  observations.counters["world.second"] = world.get_time() / 1s;
  return {observations.verdict, world.get_trace_hash(), cluster.get_longest_stall(),
          observations.counters};
}

}  // namespace buddy
