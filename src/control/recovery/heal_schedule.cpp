#include "control/recovery/heal_schedule.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

// Sources report their progress at this interval too.
constexpr Duration kUpdateInterval = 1s;
// Volumes are to have two copies 10 minutes after a heal. A flow at its floor finishes kCatchUpTime
// after its schedule, and the rest of that time is left for the hold-down.
constexpr Duration kReplayDuration = 9min;
constexpr Duration kCatchUpTime = 30s;
// For every fill other than a replay.
constexpr Duration kCopyDuration = 6h;
// Hardware that cannot meet a deadline must not get an ever higher floor.
constexpr double kMaxCatchUpFactor = 2;
// A rebuild slows the volume whose rate it follows, and that shows only some seconds later.
constexpr double kShareGain = 1.0 / 3;
// Framing, and the sawtooth of the window, leave a flow somewhat below its floor.
constexpr double kShareFactor = 1.25;
// Small replays then still finish soon after their rejoin.
constexpr double kMinSufficientRate = 64 * kKiB;
constexpr double kRateDecay = 0.7;
constexpr double kMinReportCount = 2;

// A flow's replays are due from the end of their target's hold-down, unless that is too long ago to
// have caused them.
MonotonicTime get_replay_start_time(MonotonicTime start_time, MonotonicTime hold_down_end) {
  return start_time < hold_down_end + kReplayDuration ? std::min(start_time, hold_down_end)
                                                      : start_time;
}

// The rate that makes up the lag behind an even schedule of `duration`. A flow that keeps up by
// itself has no floor, because a floor also holds during the foreground's bursts.
double compute_floor_rate(uint64_t sent_bytes, uint64_t remaining_bytes, Duration elapsed,
                          Duration duration) {
  const double even_rate = static_cast<double>(sent_bytes + remaining_bytes) / to_seconds(duration);
  const double lag_bytes = even_rate * to_seconds(elapsed) - static_cast<double>(sent_bytes);
  return std::clamp(lag_bytes / to_seconds(kCatchUpTime), 0.0, kMaxCatchUpFactor * even_rate);
}

// The rate that ends with that schedule, or 0 if the floor has failed to keep the flow on it.
double compute_assured_rate(uint64_t sent_bytes, uint64_t remaining_bytes, Duration elapsed,
                            Duration duration) {
  const double remaining_seconds = to_seconds(duration + kCatchUpTime - elapsed);
  if (remaining_seconds <= 0) return 0;
  const double rate = static_cast<double>(remaining_bytes) / remaining_seconds;
  return rate * to_seconds(duration) <= static_cast<double>(sent_bytes + remaining_bytes) ? rate
                                                                                          : 0;
}

}  // namespace

std::optional<double> HealSchedule::Flow::estimate_seconds() const {
  if (!rate || *rate < 1) return std::nullopt;
  return static_cast<double>(remaining_bytes) / *rate;
}

void HealSchedule::LinkTotals::add_flow(const Flow& flow, const FlowBacklog& backlog) {
  remaining_bytes += static_cast<double>(flow.remaining_bytes);
  if (backlog.is_running) {
    running_floor_rate += flow.floor_rate;
    rebuild_count += flow.is_rebuild ? 1 : 0;
    measured_rate += flow.rate.value_or(0);
    has_unmeasured_flow |= !flow.rate;
  } else if (backlog.awaits_admission) {
    queued_floor_rate += flow.floor_rate;
  }
}

void HealSchedule::record_progress(FlowId id, FillPriority priority, uint64_t added_bytes) {
  Flow& flow = flows_[id];
  flow.sent_bytes += static_cast<double>(added_bytes);
  flow.periods[to_integer(priority)].sent_bytes += added_bytes;
}

void HealSchedule::update(MonotonicTime now, Duration rejoin_time) {
  rejoin_seconds_ = to_seconds(rejoin_time);
  next_update_time_ = now + kUpdateInterval;
  const std::vector<FlowBacklog> backlogs = queue_.list_backlogs();
  std::vector<LinkTotals> totals(usage_.get_links().get_link_count());
  LinkTotals cluster_totals;
  std::vector<Flow*> flows;
  for (const FlowBacklog& backlog : backlogs) {
    Flow& flow = *flows.emplace_back(&flows_[backlog.id]);
    update_flow(backlog, flow, now);
    cluster_totals.add_flow(flow, backlog);
    for (const uint32_t link : backlog.path) totals[link].add_flow(flow, backlog);
  }
  std::erase_if(flows_, [now](const auto& entry) { return entry.second.update_time != now; });
  update_shares(cluster_totals.rebuild_count > 0);

  total_seconds_ = 0;
  for (size_t index = 0; index < flows.size(); ++index) {
    if (!backlogs[index].is_running) continue;
    Flow& flow = *flows[index];
    const LinkPath& path = backlogs[index].path;
    // The flows that await admission lend their floors to those that occupy their servers.
    const auto get_lent_share = [&](uint32_t link) {
      return totals[link].queued_floor_rate / std::max(totals[link].running_floor_rate, 1.0);
    };
    flow.floor_rate *= 1 + std::max(get_lent_share(path[0]), get_lent_share(path[1]));
    if (flow.is_rebuild) {
      flow.floor_rate = std::max(flow.floor_rate, cluster_share_ / cluster_totals.rebuild_count);
      for (const uint32_t link : path) {
        flow.floor_rate =
            std::max(flow.floor_rate, link_shares_[link / 2] / totals[link].rebuild_count);
      }
    }
    total_seconds_ = std::max(total_seconds_, flow.estimate_seconds().value_or(0));
  }
  for (const LinkTotals& link : totals) {
    if (link.has_unmeasured_flow || link.measured_rate == 0) continue;
    total_seconds_ = std::max(total_seconds_, link.remaining_bytes / link.measured_rate);
  }
}

void HealSchedule::update_flow(const FlowBacklog& backlog, Flow& flow, MonotonicTime now) const {
  flow.update_time = now;
  flow.report_count += 1;
  flow.rate =
      flow.report_count < kMinReportCount || !backlog.is_running
          ? std::nullopt
          : std::optional(flow.sent_bytes / flow.report_count / to_seconds(kUpdateInterval));
  // The intervals through the first report include the flow's start, and would lower its rate.
  const double decay = backlog.is_running && flow.has_progress ? kRateDecay : 0;
  flow.has_progress = backlog.is_running && (flow.has_progress || flow.sent_bytes > 0);
  flow.sent_bytes *= decay;
  flow.report_count *= decay;

  flow.remaining_bytes = 0;
  flow.floor_rate = 0;
  flow.is_rebuild = false;
  double assured_rate = 0;
  for (uint8_t index = 0; index < kFillPriorityCount; ++index) {
    const FillPriority priority{index};
    const auto [request_count, remaining_bytes] = backlog.requests[index];
    Period& period = flow.periods[index];
    if (request_count == 0) {
      period = {};
      continue;
    }
    MonotonicTime start_time = period.start_time.value_or(now);
    period.start_time = start_time;
    const bool is_replay = priority == FillPriority::kReplay;
    if (is_replay)
      start_time = get_replay_start_time(start_time, disks_.get_deadline(backlog.id.target));
    flow.remaining_bytes += remaining_bytes;
    const Duration elapsed = now - start_time;
    const Duration duration = is_replay ? kReplayDuration : kCopyDuration;
    flow.floor_rate += compute_floor_rate(period.sent_bytes, remaining_bytes, elapsed, duration);
    assured_rate += compute_assured_rate(period.sent_bytes, remaining_bytes, elapsed, duration);
    flow.is_rebuild |= priority <= FillPriority::kFullCopy && !is_replay;
  }
  // A flow that is slower than this gets its floor before it misses its deadline.
  if (flow.rate) flow.rate = std::max(*flow.rate, assured_rate);
}

void HealSchedule::update_shares(bool has_rebuilds) {
  if (!has_rebuilds) {
    link_shares_.clear();
    cluster_share_ = 0;
    return;
  }
  std::vector<double> busiest_rates;
  for (const Disk* disk : context_.get_state().disks_by_index) {
    const NetworkLocation location = usage_.get_location(disk->id);
    const double rate = kShareFactor * context_.get_busiest_volume_rate(disk->id);
    busiest_rates.resize(usage_.get_links().get_link_count() / 2);
    for (const uint32_t link : {location.server_link, location.rack_link, location.zone_link}) {
      busiest_rates[link / 2] = std::max(busiest_rates[link / 2], rate);
    }
  }
  link_shares_.resize(busiest_rates.size());
  for (size_t index = 0; index < busiest_rates.size(); ++index) {
    link_shares_[index] += kShareGain * (busiest_rates[index] - link_shares_[index]);
  }
  cluster_share_ += kShareGain * (std::ranges::max(busiest_rates) - cluster_share_);
}

void HealSchedule::add_floors(DiskId source, proto::RateLease& lease) const {
  for (proto::FlowRate& rate : *lease.mutable_flows()) {
    const auto flow = flows_.find({source, DiskId{rate.target()}});
    if (flow == flows_.end()) continue;
    rate.set_min_bytes_per_second(static_cast<uint64_t>(
        std::min(flow->second.floor_rate, static_cast<double>(rate.bytes_per_second()))));
    rate.set_is_rebuild(flow->second.is_rebuild);
    if (rejoin_seconds_ == 0 || flow->second.is_rebuild) continue;
    rate.set_sufficient_bytes_per_second(static_cast<uint64_t>(std::max(
        static_cast<double>(flow->second.remaining_bytes) / rejoin_seconds_, kMinSufficientRate)));
  }
}

std::optional<double> HealSchedule::estimate_seconds(FlowId flow) const {
  const auto entry = flows_.find(flow);
  return entry == flows_.end() ? std::nullopt : entry->second.estimate_seconds();
}

}  // namespace buddy
