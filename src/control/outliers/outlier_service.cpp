#include "control/outliers/outlier_service.h"

#include <algorithm>

#include "common/log.h"
#include "common/name_list.h"
#include "common/quantities.h"
#include "common/seeded_bug.h"
#include "control/admin/verdict.h"
#include "rpc/load_unit.h"

namespace buddy {
namespace {

constexpr Duration kReportLifetime = 3s;
constexpr uint32_t kMinTestWritesPerSecond = 20;
constexpr uint32_t kMaxTestWritesPerSecond = 400;
// The comparison ignores the worst link of each server.
constexpr int64_t kMinTestLinkCount = 2;
constexpr size_t kMaxListedServers = 5;
// By OutlierState and by proto::Indicator.
constexpr std::array kStateNames = {"normal", "outlier", "suspect", "testing"};
constexpr std::array<const char*, kIndicatorCount> kIndicatorNames = {"round_trip", "packet_loss",
                                                                      "disk_write", "disk_read"};

std::string describe_deviation(const proto::Deviation& deviation) {
  if (deviation.indicator() == proto::INDICATOR_PACKET_LOSS) {
    return fmt::format("its links lose {:.1f}% of their packets, and its peers' {:.1f}%",
                       100 * deviation.value(), 100 * deviation.peer_value());
  }
  const auto format_seconds = [](float seconds) {
    return format_duration(std::chrono::round<Duration>(std::chrono::duration<float>(seconds)));
  };
  const char* subject = deviation.indicator() == proto::INDICATOR_ROUND_TRIP   ? "a round trip"
                        : deviation.indicator() == proto::INDICATOR_DISK_WRITE ? "a disk write"
                                                                               : "a disk read";
  return fmt::format("{} takes {}, and {} on its peers", subject, format_seconds(deviation.value()),
                     format_seconds(deviation.peer_value()));
}

// The busiest event loop has the most samples, and sees most of the device's queue.
void add_device(const proto::DevicePerformance& device, double& max_rate,
                DeviceMeasurement& measurement) {
  measurement.throughput.operations_per_second += device.ordinary_operations_per_second();
  measurement.throughput.bytes_per_second += device.ordinary_bytes_per_second();
  if (device.operations_per_second() <= max_rate) return;
  max_rate = device.operations_per_second();
  measurement.service_seconds = device.service_seconds();
}

void apply_proven_throughput(bool is_busy, DeviceMeasurement& device, Throughput& proven) {
  const auto compute_load = [](const Throughput& throughput) {
    return throughput.bytes_per_second +
           throughput.operations_per_second * static_cast<double>(compute_request_cost(0));
  };
  if (!is_busy && compute_load(device.throughput) > compute_load(proven))
    proven = device.throughput;
  device.proven_throughput = proven;
}

uint32_t choose_test_rate(std::span<const ServerMeasurement> servers) {
  std::vector<double> rates;
  for (const ServerMeasurement& server : servers) {
    if (server.is_known && !server.is_suspect)
      rates.push_back(server.writes.throughput.operations_per_second);
  }
  if (rates.empty()) return kMinTestWritesPerSecond;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return static_cast<uint32_t>(
      std::clamp<double>(*median, kMinTestWritesPerSecond, kMaxTestWritesPerSecond));
}

}  // namespace

OutlierService::OutlierService(LeaderContext& context, RecoveryPlanner& planner,
                               std::function<void(const Disk&)> on_settings_changed)
    : context_(context),
      planner_(planner),
      on_settings_changed_(std::move(on_settings_changed)),
      test_writes_per_second_(kMinTestWritesPerSecond),
      timer_(context.runtime.create_timer([this] { update(); })) {
  for (const Disk* disk : context_.state.disks_by_index)
    context_.monitor.get_entry(*disk).status.is_suspect = false;
  timer_->start(OutlierTracker::kUpdateInterval);
}

OutlierService::DiskEntry& OutlierService::get_entry(const Disk& disk) {
  if (disk.index >= disks_.size()) disks_.resize(context_.state.disks.size());
  return disks_[disk.index];
}

void OutlierService::add_report(const Disk& sender, const proto::Statistics& statistics) {
  if (!statistics.has_performance()) return;
  DiskEntry& entry = get_entry(sender);
  entry.performance = statistics.performance();
  entry.report_time = context_.runtime.get_time();
}

void OutlierService::handle_new_session(const Disk& disk) {
  const std::optional<proto::Deviation>& suspicion = context_.monitor.get_status(disk).suspicion;
  if (!std::exchange(get_entry(disk).has_had_session, true) && suspicion &&
      proto::Indicator_IsValid(suspicion->indicator()) &&
      !tracker_.get_server(disk.server->index).is_suspect() &&
      !is_bug_seeded("new_leader_forgets_suspects")) {
    tracker_.adopt_suspect(disk.server->index, *suspicion, context_.runtime.get_time());
  }
  update_disk(disk);
}

const proto::Performance* OutlierService::find_performance(const Disk& disk) const {
  const MonotonicTime now = context_.runtime.get_time();
  const DiskStatus& status = context_.monitor.get_status(disk);
  // The retransmissions of an absence say nothing about the time after it.
  const bool was_absent =
      !status.loss_times.empty() && now < status.change_time + kPerformanceWindow;
  if (disk.index >= disks_.size() || !status.is_reachable || was_absent ||
      now > disks_[disk.index].report_time + kReportLifetime)
    return nullptr;
  return &disks_[disk.index].performance;
}

ServerMeasurement OutlierService::measure_server(const ServerRecord& server) const {
  ServerMeasurement measurement{.is_known = !server.disks.empty(),
                                .is_suspect = tracker_.get_server(server.index).is_suspect(),
                                .zone_index = server.zone_index,
                                .host_index = server.host_index};
  double max_write_rate = 0;
  double max_read_rate = 0;
  for (const DiskId id : server.disks) {
    const proto::Performance* performance = find_performance(context_.get_disk(id));
    if (performance == nullptr) return {};
    measurement.load += performance->load();
    measurement.event_loop_utilization =
        std::max<double>(measurement.event_loop_utilization, performance->event_loop_utilization());
    add_device(performance->writes(), max_write_rate, measurement.writes);
    add_device(performance->reads(), max_read_rate, measurement.reads);
    for (const proto::LinkPerformance& link : performance->links()) {
      const Disk* peer = context_.state.disks.find(DiskId{link.peer()});
      if (peer == nullptr) continue;
      measurement.links.push_back({peer->server->index,
                                   to_seconds(1us * link.round_trip_microseconds()),
                                   static_cast<double>(link.segment_count()),
                                   static_cast<double>(link.lost_segment_count())});
    }
  }
  return measurement;
}

OutlierTracker::Observation OutlierService::observe_server(const ServerRecord& server) const {
  const auto is_reachable = [this](DiskId id) {
    return context_.monitor.get_status(context_.get_disk(id)).is_reachable;
  };
  const auto has_carried_test_load = [this](DiskId id) {
    const Disk& disk = context_.get_disk(id);
    const proto::Performance* performance = find_performance(disk);
    return performance != nullptr &&
           2 * performance->writes().operations_per_second() >=
               static_cast<float>(disks_[disk.index].test_writes_per_second);
  };
  return {.is_in_service =
              server.mode == proto::MODE_ACTIVE && std::ranges::any_of(server.disks, is_reachable),
          .has_carried_test_load = std::ranges::all_of(server.disks, has_carried_test_load),
          .host_index = server.host_index};
}

void OutlierService::update() {
  timer_->start(OutlierTracker::kUpdateInterval);
  // The leader has no time to spare, and the reports are about to be outdated.
  if (context_.work.is_mass_failover()) return;
  const ClusterState& state = context_.state;
  proven_throughputs_.resize(state.servers.size());
  std::vector<ServerMeasurement> measurements(state.servers.size());
  std::vector<OutlierTracker::Observation> observations(state.servers.size());
  for (const auto& [name, server] : state.servers) {
    ServerMeasurement& measurement = measurements[server.index] = measure_server(server);
    ProvenThroughput& proven = proven_throughputs_[server.index];
    apply_proven_throughput(is_device_busy(measurement), measurement.reads, proven.reads);
    apply_proven_throughput(is_device_busy(measurement), measurement.writes, proven.writes);
    observations[server.index] = observe_server(server);
  }
  const std::vector<ServerComparison> comparisons = compare_with_peers(measurements);
  for (size_t index = 0; index < comparisons.size(); ++index)
    observations[index].comparison = comparisons[index];
  test_writes_per_second_ = choose_test_rate(measurements);
  tracker_.update(observations,
                  {.is_disrupted = planner_.is_disrupted(),
                   .is_ejection_enabled = state.settings.is_outlier_ejection_enabled()},
                  context_.runtime.get_time());
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost) continue;
    extend_probation(*disk, comparisons[disk->server->index]);
    update_disk(*disk);
  }
}

// A disk may carry the test load without being slow by itself, and still be an outlier. Its volumes
// would return only to leave again.
void OutlierService::extend_probation(const Disk& disk, const ServerComparison& comparison) {
  const MonotonicTime now = context_.runtime.get_time();
  DiskStatus& status = context_.monitor.get_entry(disk).status;
  if (now >= status.placement_exclusion_deadline || status.is_suspect ||
      comparison[proto::INDICATOR_DISK_WRITE].rating != Rating::kOutlier) {
    return;
  }
  status.placement_exclusion_deadline =
      std::max(status.placement_exclusion_deadline, now + 2 * OutlierTracker::kUpdateInterval);
}

void OutlierService::update_disk(const Disk& disk) {
  const OutlierTracker::Server& server = tracker_.get_server(disk.server->index);
  DiskEntry& entry = get_entry(disk);
  DiskStatus& status = context_.monitor.get_entry(disk).status;
  if (std::exchange(status.is_suspect, server.is_suspect()) != server.is_suspect())
    planner_.on_disk_changed(disk.id);

  // A disk that was slow by itself is tested too, and stays on probation if it is slow again.
  const bool is_tested = server.is_suspect()
                             ? server.state == OutlierState::kTesting
                             : context_.runtime.get_time() < status.placement_exclusion_deadline &&
                                   !is_bug_seeded("probation_has_no_test_load");
  if (entry.state == server.state && is_tested == (entry.test_writes_per_second > 0)) return;
  if (std::exchange(entry.state, server.state) != server.state && disk.loop_index == 0) {
    const bool is_normal = server.state == OutlierState::kNormal;
    log_event(is_normal ? LogLevel::kInfo : LogLevel::kWarning, "outlier_state_changed",
              "server={} state={} cause=\"{}\"", disk.server->name,
              kStateNames.at(to_integer(server.state)),
              is_normal ? "" : describe_deviation(server.deviation));
  }
  const uint64_t rate = divide_rounding_up(test_writes_per_second_, disk.server->disks.size());
  entry.test_writes_per_second = is_tested ? static_cast<uint32_t>(rate) : 0;
  on_settings_changed_(disk);
}

void OutlierService::complete_settings(const Disk& disk, proto::ServerSettings& settings) const {
  const OutlierTracker::Server& server = tracker_.get_server(disk.server->index);
  if (server.is_suspect()) *settings.mutable_suspicion() = server.deviation;
  settings.set_is_link_test_enabled(server.state == OutlierState::kTesting);
  if (settings.is_link_test_enabled()) add_test_partners(disk, settings);
  if (disk.index < disks_.size())
    settings.set_test_writes_per_second(disks_[disk.index].test_writes_per_second);
}

// A suspect has no volumes that keep links open. In a large zone beside small ones it may have no
// partners either, or they may be absent.
void OutlierService::add_test_partners(const Disk& disk, proto::ServerSettings& settings) const {
  const auto is_usable = [&](const Disk& peer) {
    return are_independent(disk, peer) && find_performance(peer) != nullptr &&
           !tracker_.get_server(peer.server->index).is_suspect();
  };
  int64_t usable_count = std::ranges::count_if(
      settings.partners(), [&](uint64_t id) { return is_usable(context_.get_disk(DiskId{id})); });
  for (const Disk* peer : context_.state.disks_by_index) {
    if (usable_count >= kMinTestLinkCount) return;
    if (!is_usable(*peer) || std::ranges::count(settings.partners(), to_integer(peer->id)) > 0)
      continue;
    settings.add_partners(to_integer(peer->id));
    ++usable_count;
  }
}

void OutlierService::add_findings(proto::ClusterStatus& status) const {
  std::vector<std::string> suspects;
  std::vector<std::string> outliers;
  for (const auto& [name, record] : context_.state.servers) {
    const OutlierTracker::Server& server = tracker_.get_server(record.index);
    if (server.state == OutlierState::kNormal || record.mode == proto::MODE_REMOVED) continue;
    (server.is_suspect() ? suspects : outliers)
        .push_back(fmt::format("{} ({})", name, describe_deviation(server.deviation)));
  }
  if (!suspects.empty()) {
    add_finding(status, proto::VERDICT_WARNING, "servers_suspect",
                fmt::format("volumes leave slow servers until those pass a test load: {}",
                            format_names(suspects, kMaxListedServers)));
  }
  if (!outliers.empty()) {
    add_finding(status, proto::VERDICT_WARNING, "servers_slow",
                fmt::format("slow servers keep their volumes, because {}: {}",
                            context_.state.settings.is_outlier_ejection_enabled()
                                ? "only a few may be suspects, and none during an outage or a heal"
                                : "is_outlier_ejection_enabled is false",
                            format_names(outliers, kMaxListedServers)));
  }
}

void OutlierService::collect_metrics(MetricList& metrics) const {
  for (const auto& [name, record] : context_.state.servers) {
    const OutlierTracker::Server& server = tracker_.get_server(record.index);
    if (server.state == OutlierState::kNormal || record.mode == proto::MODE_REMOVED) continue;
    add_metric(metrics, "buddy_cluster_outlier",
               "A server that is much slower than its peers: 1 named, 2 suspect, 3 under test.",
               to_integer(server.state),
               {{"server", name}, {"indicator", kIndicatorNames[server.deviation.indicator()]}});
  }
}

}  // namespace buddy
