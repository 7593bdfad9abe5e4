#include "fleet/fleet_recorder.h"

#include <numeric>

#include "fleet/model_server.h"

namespace buddy::fleet {

FleetRecorder::FleetRecorder(FleetModel& model)
    : model_(model),
      start_time_(model.get_world().get_time()),
      initial_used_bytes_(sum_used_bytes()) {
  for (const auto& server : model_.get_servers()) {
    capacity_bytes_ += server->get_description().capacity_bytes();
  }
  for (ModelVolume& volume : model_.get_volumes()) volume.longest_stall = {};
  FleetCounters& counters = model_.get_counters();
  counters.latencies = {};
  counters.control_request_count = counters.reconfiguration_count = 0;
}

void FleetRecorder::record_fault() {
  last_fault_seconds_ = get_seconds();
  last_heal_seconds_.reset();
  if (!first_fault_seconds_) first_fault_seconds_ = last_fault_seconds_;
}

void FleetRecorder::record_heal() {
  last_heal_seconds_ = get_seconds();
}

uint64_t FleetRecorder::sum_used_bytes() {
  uint64_t used_bytes = 0;
  for (const auto& server : model_.get_servers()) used_bytes += server->get_used_bytes();
  return used_bytes;
}

void FleetRecorder::record_second(const proto::ClusterSettings& settings) {
  const FleetCounters& counters = model_.get_counters();
  if (counters.exposed_volume_count > 0) last_exposed_seconds_ = get_seconds() + 1;
  exposed_volume_seconds_ += static_cast<double>(counters.exposed_volume_count);
  sample_.stalled_volume_count =
      std::max(sample_.stalled_volume_count, counters.stalled_volume_count);
  record_budgets(settings);
  if (++second_count_ % kWindowSeconds == 0) record_window();
}

// A window that includes a change of the budget is held to the higher one.
void FleetRecorder::record_budgets(const proto::ClusterSettings& settings) {
  const std::array budgets = {settings.server_bytes_per_second(), settings.rack_bytes_per_second(),
                              settings.zone_bytes_per_second()};
  std::vector<double>& link_bytes = model_.get_counters().link_bytes;
  links_.resize(link_bytes.size());
  for (uint32_t link = 0; link < link_bytes.size(); ++link) {
    LinkHistory& history = links_[link];
    const auto budget =
        static_cast<double>(budgets[to_integer(model_.get_load().get_links().get_scope(link))]);
    history.budgets[second_count_ % history.budgets.size()] = budget;
    history.bytes[second_count_ % kWindowSeconds] = link_bytes[link];
    const double bytes = std::reduce(history.bytes.begin(), history.bytes.end());
    if (bytes == 0) continue;
    const double max_budget = std::max(std::ranges::max(history.budgets), 1.0);
    history.implied_seconds += std::exchange(link_bytes[link], 0) / max_budget;
    sample_.budget_share = std::max(sample_.budget_share, bytes / kWindowSeconds / max_budget);
  }
}

void FleetRecorder::record_window() {
  FleetCounters& counters = model_.get_counters();
  if (counters.stalled_volume_count > 0) {
    for (ModelVolume& volume : model_.get_volumes()) {
      if (volume.load == nullptr) model_.count_stall_latency(volume);
    }
  }
  for (const VolumeGroup group : {kUnaffected, kAffected}) {
    sample_.p99_seconds[group] =
        std::exchange(counters.latencies[group], {}).get_quantile_seconds(0.99);
  }
  for (const auto& server : model_.get_servers()) {
    max_disk_utilization_ = std::max(
        max_disk_utilization_, static_cast<double>(server->get_used_bytes()) /
                                   static_cast<double>(server->get_description().capacity_bytes()));
  }
  const double recopy_bytes = counters.replay_bytes + counters.full_copy_bytes;
  sample_.end_seconds = get_seconds();
  sample_.exposed_volume_count = counters.exposed_volume_count;
  sample_.recopy_bytes_per_second =
      (recopy_bytes - std::exchange(window_start_bytes_, recopy_bytes)) / kWindowSeconds;
  sample_.used_bytes = sum_used_bytes();
  sample_.control_request_count = std::exchange(counters.control_request_count, 0);
  timeline_.push_back(std::exchange(sample_, {}));
}

void FleetRecorder::summarize_volumes(FleetReport& report) {
  std::vector<double> affected_stalls;
  for (const ModelVolume& volume : model_.get_volumes()) {
    const double stall = to_seconds(volume.longest_stall);
    double& max_stall =
        volume.is_outside_bound ? report.max_outside_bound_stall_seconds : report.max_stall_seconds;
    max_stall = std::max(max_stall, stall);
    report.affected_volume_count += volume.group == kAffected ? 1 : 0;
    report.outside_bound_volume_count += volume.is_outside_bound ? 1 : 0;
    if (volume.group == kAffected && !volume.is_outside_bound) affected_stalls.push_back(stall);
    if (model_.get_server(volume.primary).get_description().zone() ==
        model_.get_server(volume.buddy).get_description().zone()) {
      ++report.same_zone_pair_count;
    }
  }
  std::ranges::sort(affected_stalls);
  if (affected_stalls.empty()) return;
  report.stall_p50_seconds = affected_stalls[affected_stalls.size() / 2];
  report.stall_p99_seconds = affected_stalls[affected_stalls.size() * 99 / 100];
}

void FleetRecorder::complete_report(FleetReport& report) {
  summarize_volumes(report);
  const double recovery_start = last_heal_seconds_.value_or(last_fault_seconds_ + kWindowSeconds);
  for (const FleetSample& sample : timeline_) {
    if (sample.end_seconds <= first_fault_seconds_.value_or(sample.end_seconds)) {
      report.baseline_p99_seconds =
          std::max(report.baseline_p99_seconds, sample.p99_seconds[kUnaffected]);
    } else if (sample.end_seconds > recovery_start) {
      for (const VolumeGroup group : {kUnaffected, kAffected}) {
        double& worst = report.recovery_p99_seconds[group];
        worst = std::max(worst, sample.p99_seconds[group]);
      }
    }
    report.max_budget_share = std::max(report.max_budget_share, sample.budget_share);
    const auto growth = static_cast<int64_t>(sample.used_bytes - initial_used_bytes_);
    report.spare_space_share = std::max(
        report.spare_space_share,
        static_cast<double>(growth) / static_cast<double>(capacity_bytes_ - initial_used_bytes_));
  }
  for (const LinkHistory& history : links_) {
    report.budget_implied_seconds =
        std::max(report.budget_implied_seconds, history.implied_seconds);
  }

  const FleetCounters& counters = model_.get_counters();
  if (counters.exposed_volume_count == 0) {
    report.heal_seconds =
        std::max(0.0, last_exposed_seconds_ - last_heal_seconds_.value_or(last_fault_seconds_));
  }
  report.exposed_volume_hours = exposed_volume_seconds_ / 3600;
  report.replay_bytes = static_cast<uint64_t>(counters.replay_bytes);
  report.full_copy_bytes = static_cast<uint64_t>(counters.full_copy_bytes);
  report.changed_bytes = static_cast<uint64_t>(counters.changed_bytes);
  report.max_disk_utilization = max_disk_utilization_;
  report.false_suspicion_count = counters.false_suspicion_count;
  report.reconfiguration_count = counters.reconfiguration_count;
  report.timeline = timeline_;
}

}  // namespace buddy::fleet
