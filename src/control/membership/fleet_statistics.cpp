#include "control/membership/fleet_statistics.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>

#include "control/admin/verdict.h"

namespace buddy {
namespace {

constexpr size_t kRecopyReportCount = 3;
constexpr Duration kReportLifetime = 2500ms;
// By then every server with a session has reported once.
constexpr Duration kFirstReportDelay = 1500ms;
// With fewer, a zone outage is under way, or would leave no second zone for the buddies.
constexpr size_t kMinHeadroomZoneCount = 3;

}  // namespace

void FleetStatistics::add_report(const Disk& sender, const proto::Statistics& statistics,
                                 MonotonicTime now) {
  const int64_t second = (now - start_time_) / 1s;
  Interval& interval = intervals_[static_cast<size_t>(second) % intervals_.size()];
  if (interval.second != second) interval = {.second = second};
  DiskReports& disk = disks_[sender.id];
  disk.disk_index = sender.index;
  disk.host_index = sender.server->host_index;
  disk.rack_index = sender.server->rack_index;
  disk.zone_index = sender.server->zone_index;
  disk.time = now;
  disk.version = statistics.version();
  disk.linked_peers.assign(statistics.linked_peers().begin(), statistics.linked_peers().end());
  std::shift_right(disk.increments.begin(), disk.increments.end(), 1);
  // The first report to a new leader also covers the time without one.
  const std::chrono::microseconds length(statistics.interval_microseconds());
  const double seconds = length > 0s ? to_seconds(length) : 1;
  disk.increments[0] = {seconds,
                        statistics.read_count(),
                        statistics.write_count(),
                        statistics.replay_bytes() + statistics.full_copy_bytes(),
                        statistics.event_loop_utilization(),
                        statistics.disk_utilization(),
                        static_cast<double>(statistics.sent_bytes()) / seconds,
                        static_cast<double>(statistics.received_bytes()) / seconds};
  const int bucket_count =
      std::min(statistics.write_latency_buckets_size(), statistics.write_latency_counts_size());
  for (int index = 0; index < bucket_count; ++index) {
    interval.write_latencies.add_to_bucket(statistics.write_latency_buckets(index),
                                           statistics.write_latency_counts(index));
  }

  counters_.set_replay_bytes(counters_.replay_bytes() + statistics.replay_bytes());
  counters_.set_full_copy_bytes(counters_.full_copy_bytes() + statistics.full_copy_bytes());
  counters_.set_repaired_block_count(counters_.repaired_block_count() +
                                     statistics.repaired_block_count());
}

void FleetStatistics::describe_traffic(const proto::ClusterSettings& settings, MonotonicTime now,
                                       proto::ClusterStatus& status) const {
  const int64_t second = (now - start_time_) / 1s;
  LatencyHistogram latencies;
  for (const Interval& interval : intervals_) {
    if (second - interval.second < std::ssize(intervals_))
      latencies.merge(interval.write_latencies);
  }
  const auto compute_rate = [&](uint64_t Increments::*field, size_t report_count) {
    double rate = 0;
    for (const auto& [id, disk] : disks_) {
      if (now - disk.time > kReportLifetime) continue;
      double seconds = 0;
      uint64_t total = 0;
      for (const Increments& report : std::span(disk.increments).first(report_count)) {
        seconds += report.seconds;
        total += report.*field;
      }
      rate += static_cast<double>(total) / seconds;
    }
    return rate;
  };
  if (now - start_time_ < kFirstReportDelay) return;
  status.mutable_recopy()->set_bytes_per_second(
      static_cast<uint64_t>(compute_rate(&Increments::recopy_bytes, kRecopyReportCount)));
  proto::TrafficStatus& traffic = *status.mutable_traffic();
  traffic.set_is_known(std::ranges::any_of(
      disks_, [&](const auto& entry) { return now - entry.second.time <= kReportLifetime; }));
  traffic.set_reads_per_second(compute_rate(&Increments::read_count, kReportCount));
  traffic.set_writes_per_second(compute_rate(&Increments::write_count, kReportCount));
  traffic.set_write_p50_seconds(to_seconds(latencies.get_quantile(0.5)));
  traffic.set_write_p99_seconds(to_seconds(latencies.get_quantile(0.99)));
  // Re-copy takes spare capacity on purpose.
  if (compute_rate(&Increments::recopy_bytes, kReportCount) > 0) return;
  check_headroom({"event loops", &DiskReports::disk_index, &Increments::event_loop_utilization},
                 now, status);
  check_headroom({"disks", &DiskReports::disk_index, &Increments::disk_utilization}, now, status);
  for (const auto& [level, index, capacity] :
       {std::tuple{"hosts", &DiskReports::host_index, settings.host_link_bytes_per_second()},
        {"racks", &DiskReports::rack_index, settings.rack_link_bytes_per_second()},
        {"zones", &DiskReports::zone_index, settings.zone_link_bytes_per_second()}}) {
    if (capacity == 0) continue;
    for (const auto& [direction, load] : {std::pair{"from", &Increments::sent_bytes_per_second},
                                          {"to", &Increments::received_bytes_per_second}}) {
      check_headroom({fmt::format("links {} the {}", direction, level), index, load,
                      static_cast<double>(capacity), "add bandwidth"},
                     now, status);
    }
  }
}

void FleetStatistics::check_headroom(const ResourceKind& kind, MonotonicTime now,
                                     proto::ClusterStatus& status) const {
  std::map<uint32_t, double> loads;
  std::map<uint32_t, double> counts_by_zone;
  double largest_zone_count = 0;
  double total_load = 0;
  double peak_load = 0;
  for (const auto& [id, disk] : disks_) {
    if (now - disk.time > kReportLifetime) continue;
    const auto [entry, is_new] = loads.try_emplace(disk.*kind.index);
    counts_by_zone[disk.zone_index] += is_new ? 1 : 0;
    largest_zone_count = std::max(largest_zone_count, counts_by_zone[disk.zone_index]);
    double disk_load = 0;
    for (const Increments& report : disk.increments)
      disk_load += report.*kind.load / kind.capacity / kReportCount;
    total_load += disk_load;
    peak_load = std::max(peak_load, entry->second += disk_load);
  }
  const auto count = static_cast<double>(loads.size());
  // One host may have servers of every zone.
  if (counts_by_zone.size() < kMinHeadroomZoneCount || largest_zone_count == count) return;
  // Each remaining resource takes an equal share of the absent zone's load.
  const double mean_load = total_load / count;
  const double outage_load =
      peak_load + mean_load * largest_zone_count / (count - largest_zone_count);
  if (outage_load <= 1) return;
  add_finding(status, proto::VERDICT_WARNING, "load_high",
              fmt::format("the {} are {:.0f}% busy, and the busiest would need {:.0f}% in a zone "
                          "outage: {}",
                          kind.name, 100 * mean_load, 100 * outage_load, kind.remedy));
}

const std::string* FleetStatistics::find_version(DiskId disk) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && !entry->second.version.empty() ? &entry->second.version : nullptr;
}

MonotonicTime FleetStatistics::get_report_time(DiskId disk) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() ? entry->second.time : MonotonicTime::min();
}

void FleetStatistics::visit_links(MonotonicTime now,
                                  const std::function<void(DiskId, MonotonicTime)>& visit) const {
  for (const auto& [id, disk] : disks_) {
    if (now - disk.time > kReportLifetime) continue;
    for (const uint64_t peer : disk.linked_peers) visit(DiskId{peer}, disk.time);
  }
}

}  // namespace buddy
