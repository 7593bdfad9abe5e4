#include "control/membership/volume_statistics.h"

#include <algorithm>

#include "rpc/load_unit.h"
#include "rpc/pair_report.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// A window is current until this many times its length has passed.
constexpr double kWindowLifetimeFactor = 2;
constexpr double kSecondsPerMicrosecond = 1e-6;
// Servers report every second.
constexpr Duration kLoadReportLifetime = 2s;
// A stalled member sends no report during an attempt, and never reports the end of a stall.
constexpr Duration kStallReportLifetime = kMaxFailoverTime + kHeartbeatInterval;

double convert_to_seconds(uint64_t microseconds) {
  return static_cast<double>(microseconds) * kSecondsPerMicrosecond;
}

double divide(uint64_t amount, double divisor) {
  return static_cast<double>(amount) / divisor;
}

double compute_cost(uint64_t request_count, uint64_t total_bytes) {
  return static_cast<double>(request_count * compute_request_cost(0) + total_bytes);
}

}  // namespace

void VolumeStatistics::record_copy_size(DiskId disk, const proto::CopyReport& report,
                                        MonotonicTime now) {
  const Volume* volume = state_.volumes.find(VolumeId{report.volume()});
  if (volume == nullptr || !volume->is_complete(disk)) return;
  // An overwritten block counts twice until the store's next checkpoint.
  const uint64_t used_bytes = std::min(report.stored_bytes(), volume->get_reserved_bytes());
  Entry& entry = entries_[volume->id];
  const uint64_t previous_bytes = std::exchange(entry.used_bytes, used_bytes).value_or(used_bytes);
  const double added_bytes = static_cast<double>(used_bytes) - static_cast<double>(previous_bytes);
  entry.history.growth_bytes.add_amount(added_bytes, now);
  entry.history.recent_growth_bytes.add_amount(added_bytes, now);
}

VolumeUsage VolumeStatistics::get_usage(const Volume& volume, MonotonicTime now) const {
  const auto entry = entries_.find(volume.id);
  if (entry == entries_.end()) return {};
  const History& history = entry->second.history;
  // The first term keeps a burst from being extrapolated, and the second ends with the growth.
  const double growth_bytes =
      std::min(history.growth_bytes.get_sum(now),
               history.recent_growth_bytes.get_rate(now) * to_seconds(kGrowthHorizon));
  const uint64_t unwritten_bytes =
      subtract_saturating(volume.get_reserved_bytes(), entry->second.used_bytes.value_or(0));
  return {
      .stored_bytes = entry->second.used_bytes,
      .growth_bytes = std::min(static_cast<uint64_t>(std::max(growth_bytes, 0.0)), unwritten_bytes),
      .read_load = history.read_cost.get_rate(now),
      .write_load = history.write_cost.get_rate(now)};
}

void VolumeStatistics::add_reports(const Disk& sender, const proto::ServerMessage& message,
                                   MonotonicTime now) {
  const proto::Statistics& statistics = message.statistics();
  if (message.has_statistics()) {
    // A disk schedules its queue, and fills use its spare time on purpose.
    const LoadLevel level =
        std::max(classify_load(statistics.processor_load()),
                 std::min(classify_load(statistics.disk_utilization()), LoadLevel::kBusy));
    const bool is_idle = statistics.is_idle() && level != LoadLevel::kSaturated;
    loads_.resize(state_.disks.size());
    loads_[sender.index] = {is_idle ? LoadLevel::kIdle : level, now + kLoadReportLifetime};
    if (now >= last_stall_expiry_) silent_links_.clear();
    for (const uint64_t peer : statistics.linked_peers())
      silent_links_.erase({sender.id, DiskId{peer}});
  }
  if (statistics.volume_window_microseconds() == 0) return;
  windows_.resize(state_.disks.size());
  windows_[sender.index] = {now, convert_to_seconds(statistics.volume_window_microseconds())};
  for (const proto::VolumeTrafficReport& report : statistics.volume_traffic()) {
    const Volume* volume = state_.volumes.find(VolumeId{report.volume()});
    if (volume == nullptr || volume->primary != sender.id) continue;
    uint64_t& max_bytes = windows_[sender.index].max_volume_bytes;
    max_bytes = std::max(max_bytes, report.read_bytes() + report.written_bytes());
    Entry& entry = entries_[volume->id];
    entry.history.read_cost.add_amount(compute_cost(report.read_count(), report.read_bytes()), now);
    entry.history.write_cost.add_amount(compute_cost(report.write_count(), report.written_bytes()),
                                        now);
    entry = {.used_bytes = entry.used_bytes,
             .history = entry.history,
             .disk_index = sender.index,
             .end_time = now,
             .read_count = report.read_count(),
             .write_count = report.write_count(),
             .read_bytes = report.read_bytes(),
             .written_bytes = report.written_bytes(),
             .read_microseconds = report.read_microseconds(),
             .write_microseconds = report.write_microseconds(),
             .max_microseconds = report.max_microseconds()};
  }
}

std::vector<VolumeId> VolumeStatistics::record_stalls(const Disk& sender,
                                                      const proto::ServerMessage& message,
                                                      MonotonicTime now) {
  std::vector<VolumeId> blocked_volumes;
  for (const proto::PartnerRequest& request : message.partner_requests()) {
    const PairReport report = decode_report(request);
    // A slow or full partner also causes a client's complaint, although the pair answers.
    const bool is_client_blocked =
        report.client_health >= Health::kBlocked && report.partner_health == Health::kHealthy;
    if (report.age < kFailureTimeout || (!report.is_stalled() && !is_client_blocked)) continue;
    const Volume* volume = state_.volumes.find(VolumeId{request.volume()});
    if (volume == nullptr || volume->epoch != Epoch{request.known_epoch()} ||
        !volume->is_member(sender.id)) {
      continue;
    }
    extend_stall(
        *volume,
        report.is_stalled() ? &StallReports::pair_expiry : &StallReports::client_path_expiry, now);
    if (report.partner_health == Health::kUnreachable && report.detection_time > 0s)
      silent_links_[{sender.id, volume->get_other_member(sender.id)}] = last_stall_expiry_;
    if (!report.is_stalled() && report.client_health == Health::kUnreachable) {
      extend_stall(*volume, &StallReports::unreachable_primary_expiry, now);
      blocked_volumes.push_back(volume->id);
    }
  }
  return blocked_volumes;
}

void VolumeStatistics::record_client_stalls(const proto::RouteRequest& request, MonotonicTime now) {
  for (const uint64_t id : request.stalled_volumes()) {
    if (const Volume* volume = state_.volumes.find(VolumeId{id}))
      extend_stall(*volume, &StallReports::unreachable_pair_expiry, now);
  }
}

void VolumeStatistics::extend_stall(const Volume& volume, MonotonicTime StallReports::*expiry,
                                    MonotonicTime now) {
  StallReports& reports = stalls_[volume.id];
  if (reports.epoch != volume.epoch) reports = {.epoch = volume.epoch};
  reports.*expiry = last_stall_expiry_ = now + kStallReportLifetime;
}

Stall VolumeStatistics::get_stall(const Volume& volume, MonotonicTime now) const {
  if (now >= last_stall_expiry_) return Stall::kNone;
  for (const auto& link :
       {std::pair(volume.primary, volume.buddy), {volume.buddy, volume.primary}}) {
    const auto report = silent_links_.find(link);
    if (report != silent_links_.end() && now < report->second) return Stall::kPair;
  }
  const auto entry = stalls_.find(volume.id);
  if (entry == stalls_.end() || entry->second.epoch != volume.epoch) return Stall::kNone;
  if (now < entry->second.pair_expiry) return Stall::kPair;
  if (now < entry->second.unreachable_pair_expiry) return Stall::kUnreachablePair;
  return now < entry->second.client_path_expiry ? Stall::kClientPath : Stall::kNone;
}

bool VolumeStatistics::has_blocked_client(const Volume& volume, MonotonicTime now) const {
  return get_stall(volume, now) == Stall::kClientPath &&
         now < stalls_.at(volume.id).unreachable_primary_expiry;
}

double VolumeStatistics::get_window_seconds(uint32_t disk_index, MonotonicTime now) const {
  if (disk_index >= windows_.size()) return 0;
  const Window& window = windows_[disk_index];
  const bool is_current =
      to_seconds(now - window.end_time) < kWindowLifetimeFactor * window.seconds;
  return is_current ? window.seconds : 0;
}

double VolumeStatistics::get_window_seconds(const Entry& entry, MonotonicTime now) const {
  const double seconds = get_window_seconds(entry.disk_index, now);
  return seconds > 0 && windows_[entry.disk_index].end_time == entry.end_time ? seconds : 0;
}

void VolumeStatistics::describe_volume(const Volume& volume, MonotonicTime now,
                                       proto::VolumeDescription& description) const {
  const auto found = entries_.find(volume.id);
  const Entry entry = found != entries_.end() ? found->second : Entry();
  if (entry.used_bytes) description.set_used_bytes(*entry.used_bytes);
  const double seconds = get_window_seconds(entry, now);
  if (seconds == 0) {
    // A current window that omits the volume means that it is idle.
    const uint32_t primary_index = state_.disks.find(volume.primary)->index;
    if (get_window_seconds(primary_index, now) > 0) description.mutable_traffic();
    return;
  }
  proto::VolumeTraffic& traffic = *description.mutable_traffic();
  traffic.set_reads_per_second(divide(entry.read_count, seconds));
  traffic.set_writes_per_second(divide(entry.write_count, seconds));
  traffic.set_read_bytes_per_second(static_cast<uint64_t>(divide(entry.read_bytes, seconds)));
  traffic.set_written_bytes_per_second(static_cast<uint64_t>(divide(entry.written_bytes, seconds)));
  if (entry.read_count > 0) {
    traffic.set_mean_read_seconds(convert_to_seconds(entry.read_microseconds / entry.read_count));
  }
  if (entry.write_count > 0) {
    traffic.set_mean_write_seconds(
        convert_to_seconds(entry.write_microseconds / entry.write_count));
  }
  traffic.set_max_latency_seconds(convert_to_seconds(entry.max_microseconds));
}

double VolumeStatistics::compute_rank(const Entry& entry, proto::TrafficOrder order,
                                      MonotonicTime now) const {
  if (order == proto::ORDER_USED) return static_cast<double>(entry.used_bytes.value_or(0));
  const double seconds = get_window_seconds(entry, now);
  const uint64_t request_count = entry.read_count + entry.write_count;
  if (seconds == 0 || request_count == 0) return 0;
  if (order == proto::ORDER_BANDWIDTH)
    return divide(entry.read_bytes + entry.written_bytes, seconds);
  if (order != proto::ORDER_LATENCY) return divide(request_count, seconds);
  return divide(entry.read_microseconds + entry.write_microseconds,
                static_cast<double>(request_count));
}

double VolumeStatistics::get_request_rate(VolumeId volume, MonotonicTime now) const {
  const auto entry = entries_.find(volume);
  if (entry == entries_.end()) return 0;
  const double seconds = get_window_seconds(entry->second, now);
  return seconds == 0 ? 0 : divide(entry->second.read_count + entry->second.write_count, seconds);
}

double VolumeStatistics::get_busiest_volume_rate(const Disk& disk, MonotonicTime now) const {
  const double seconds = get_window_seconds(disk.index, now);
  return seconds == 0 ? 0 : divide(windows_[disk.index].max_volume_bytes, seconds);
}

LoadLevel VolumeStatistics::get_load_level(VolumeId id, MonotonicTime now) const {
  LoadLevel level = LoadLevel::kIdle;
  const Volume* volume = state_.volumes.find(id);
  if (volume == nullptr) return level;
  for (const Copy& copy : volume->copies)
    level = std::max(level, get_load_level(*state_.disks.find(copy.disk), now));
  return level;
}

LoadLevel VolumeStatistics::get_load_level(const Disk& disk, MonotonicTime now) const {
  const LoadReport report = disk.index < loads_.size() ? loads_[disk.index] : LoadReport();
  return now < report.expiry ? report.level : std::max(report.level, LoadLevel::kBusy);
}

std::vector<const Volume*> VolumeStatistics::find_top_volumes(proto::TrafficOrder order,
                                                              size_t limit,
                                                              MonotonicTime now) const {
  std::vector<std::pair<double, VolumeId>> ranks;
  for (const auto& [id, entry] : entries_) {
    if (const double rank = compute_rank(entry, order, now); rank > 0)
      ranks.emplace_back(-rank, id);
  }
  limit = std::min(limit, ranks.size());
  std::ranges::partial_sort(ranks, ranks.begin() + static_cast<ptrdiff_t>(limit));
  std::vector<const Volume*> volumes(limit);
  for (size_t index = 0; index < limit; ++index) {
    volumes[index] = state_.volumes.find(ranks[index].second);
  }
  std::erase(volumes, nullptr);
  return volumes;
}

}  // namespace buddy
