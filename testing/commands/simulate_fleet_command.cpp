#include <map>

#include <nlohmann/json.hpp>

#include "admin/cluster_settings.h"
#include "command_line/command.h"
#include "command_line/output.h"
#include "common/identifiers.h"
#include "config/config_table.h"
#include "daemon/prefaulted_heap.h"
#include "fleet/fleet_simulation.h"

namespace buddy {
namespace {

using fleet::EventAction;
using fleet::FleetReport;
using fleet::FleetScenario;

constexpr uint32_t kMaxCount = 100'000'000;

fleet::FleetEvent read_event(ConfigTable& table) {
  static const std::map<std::string, EventAction> kActions = {
      {"cut", EventAction::kCut},
      {"power_off", EventAction::kPowerOff},
      {"remove", EventAction::kRemove},
      {"drain", EventAction::kDrain},
      {"add_servers", EventAction::kAddServers},
      {"kill_leader", EventAction::kKillLeader},
      {"change_settings", EventAction::kChangeSettings}};
  fleet::FleetEvent event;
  table.require({"at", "action"});
  table.read_duration("at", event.start_time);
  table.read_scalar("action", [&](const std::string& name) -> Result<> {
    if (!kActions.contains(name)) {
      return make_error(ErrorCode::kInvalidArgument, "unknown action '{}'", name);
    }
    event.action = kActions.at(name);
    return {};
  });
  if (table.contains("duration")) table.read_duration("duration", event.duration.emplace());
  table.read_count("repeat_count", event.repeat_count, 1, 10'000);
  table.read_duration("repeat_interval", event.repeat_interval);
  if (table.contains("zone")) table.read_count("zone", event.zone_index.emplace(), 0, 63);
  if (table.contains("cell"))
    table.read_count("cell", event.cell_index.emplace(), 0, kMaxCellCount - 1);
  table.read_count("rack_count", event.rack_count, 0, kMaxCount);
  table.read_count("server_count", event.server_count, 0, 100'000);
  ConfigTable settings = table.get_table("settings");
  event.settings = read_settings(settings);
  return event;
}

Result<FleetScenario> load_scenario(const std::string& path) {
  auto root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  FleetScenario scenario;
  root->read_duration("run_time", scenario.run_time);
  ConfigTable table = root->get_table("fleet");
  table.read_count("server_count", scenario.server_count, 3, 100'000);
  table.read_count("zone_count", scenario.zone_count, 1, 64);
  table.read_count("servers_per_rack", scenario.servers_per_rack, 1, kMaxCount);
  table.read_count("cell_count", scenario.cell_count, 1, kMaxCellCount);
  table.read_count("controller_count", scenario.controller_count, 1, 3);
  table.read_count("control_host_core_count", scenario.control_host_core_count, 0, 1024);
  table.read_duration("min_log_election_time", scenario.min_log_election_time);
  table.read_duration("max_log_election_time", scenario.max_log_election_time);
  table.read_count("gateway_count", scenario.gateway_count, 0, 100'000);
  table.read_duration("heartbeat_interval", scenario.heartbeat_interval);
  table.read_duration("controller_packet_time", scenario.controller_packet_time);
  table.read_count("volume_count", scenario.volume_count, 1, 10'000'000);
  table.read_size("min_volume_size", scenario.min_volume_bytes);
  table.read_size("max_volume_size", scenario.max_volume_bytes);
  table.read_count("utilization_percent", scenario.utilization_percent, 1, 100);
  table.read_count("writes_per_second", scenario.writes_per_second, 0, kMaxCount);
  table.read_count("max_volume_writes_per_second", scenario.max_volume_writes_per_second, 1,
                   kMaxCount);
  table.read_count("probe_percent", scenario.probe_percent, 0, 100);
  table.read_count("working_set_percent", scenario.working_set_percent, 1, 100);
  table.read_size("disk_bytes_per_second", scenario.disk_bytes_per_second);
  table.read_size("rack_bytes_per_second", scenario.rack_bytes_per_second);
  table.read_size("zone_bytes_per_second", scenario.zone_bytes_per_second);
  ConfigTable settings = root->get_table("settings");
  scenario.settings = read_settings(settings);
  for (ConfigTable& event : root->get_tables("event")) scenario.events.push_back(read_event(event));
  RETURN_IF_ERROR(root->finish());
  return scenario;
}

nlohmann::ordered_json summarize_report(const FleetReport& report) {
  const proto::VolumeCounts& volumes = report.final_volumes;
  const auto convert_optional = [](std::optional<double> value) {
    return value ? nlohmann::ordered_json(*value) : nullptr;
  };
  return {{"affected_volumes", report.affected_volume_count},
          {"stall_p50_seconds", report.stall_p50_seconds},
          {"stall_p99_seconds", report.stall_p99_seconds},
          {"max_stall_seconds", report.max_stall_seconds},
          {"outside_bound_volumes", report.outside_bound_volume_count},
          {"max_outside_bound_stall_seconds", report.max_outside_bound_stall_seconds},
          {"baseline_p99_seconds", report.baseline_p99_seconds},
          {"affected_p99_seconds", report.recovery_p99_seconds[fleet::kAffected]},
          {"unaffected_p99_seconds", report.recovery_p99_seconds[fleet::kUnaffected]},
          {"heal_seconds", convert_optional(report.heal_seconds)},
          {"budget_implied_seconds", report.budget_implied_seconds},
          {"exposed_volume_hours", report.exposed_volume_hours},
          {"max_budget_share", report.max_budget_share},
          {"changed_bytes", report.changed_bytes},
          {"replay_bytes", report.replay_bytes},
          {"full_copy_bytes", report.full_copy_bytes},
          {"spare_space_share", report.spare_space_share},
          {"max_disk_utilization", report.max_disk_utilization},
          {"false_suspicions", report.false_suspicion_count},
          {"reconfigurations", report.reconfiguration_count},
          {"final_healthy_volumes", volumes.healthy()},
          {"final_degraded_volumes", volumes.degraded()},
          {"final_unavailable_volumes", volumes.unavailable()},
          {"final_same_zone_pairs", report.same_zone_pair_count},
          {"final_remaining_bytes", report.final_remaining_bytes},
          {"final_estimated_heal_seconds", convert_optional(report.final_estimated_heal_seconds)},
          {"final_leader_term", report.final_leader_term},
          {"controller_cpu_seconds", report.controller_cpu_seconds},
          {"controller_packets", report.controller_packet_count},
          {"controller_peak_cpu_share", report.controller_peak_cpu_share},
          {"controller_longest_callback_seconds", report.controller_longest_callback_seconds},
          {"controller_memory_bytes", report.controller_memory_bytes},
          {"log_records", report.log_record_count},
          {"max_append_gap_seconds", report.max_append_gap_seconds},
          {"log_bytes", report.log_bytes},
          {"peak_log_bytes", report.peak_log_bytes_per_second}};
}

nlohmann::ordered_json describe_sample(const fleet::FleetSample& sample) {
  return {{"end_seconds", sample.end_seconds},
          {"affected_p99_seconds", sample.p99_seconds[fleet::kAffected]},
          {"unaffected_p99_seconds", sample.p99_seconds[fleet::kUnaffected]},
          {"stalled_volumes", sample.stalled_volume_count},
          {"exposed_volumes", sample.exposed_volume_count},
          {"recopy_bytes_per_second", sample.recopy_bytes_per_second},
          {"budget_share", sample.budget_share},
          {"used_bytes", sample.used_bytes},
          {"control_requests", sample.control_request_count}};
}

class SimulateFleetCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("SCENARIO", path_, "Scenario file, as in scenarios/fleet").set_required();
    options.add("--seed", seed_, "Selects the volumes, the traffic and the failed servers");
    options.add("--set", settings_, "A cluster setting as KEY=VALUE, over the scenario's");
    options.add_duration("--outage", outage_, "Replaces the duration of the first event");
    options.add_duration("--run-time", run_time_, "Replaces the scenario's run_time");
    options.add("--scale-percent", scale_percent_,
                "Shrinks the fleet, its load, and its zone links with their budgets");
    options.add_flag("--charge-controller-time", is_time_charged_,
                     "Delay each controller by the processor time that it uses on this machine");
  }

  Result<> apply_overrides(FleetScenario& scenario) const {
    scenario.seed = seed_;
    scenario.is_controller_time_charged = is_time_charged_;
    scenario.run_time = run_time_.value_or(scenario.run_time);
    if (outage_ && !scenario.events.empty()) scenario.events.front().duration = outage_;
    for (const std::string& setting : settings_) {
      RETURN_IF_ERROR(parse_setting_assignment(setting, scenario.settings));
    }
    if (scale_percent_ == 0 || scale_percent_ > 100) {
      return make_error(ErrorCode::kOutOfRange, "--scale-percent is {}, expected 1 to 100",
                        scale_percent_);
    }
    fleet::scale_scenario(scenario, scale_percent_);
    return {};
  }

  Result<> run(const GlobalOptions& global) override {
    auto scenario = load_scenario(path_);
    RETURN_IF_ERROR(scenario);
    RETURN_IF_ERROR(apply_overrides(*scenario));
    // As in a real controller.
    if (is_time_charged_) {
      const size_t heap_bytes = std::min(scenario->volume_count / 512 + 1, 2048U) * 2 * kMiB;
      populate_heap(reserve_huge_page_heap(heap_bytes), heap_bytes);
    }
    const auto report = fleet::run_fleet_simulation(*scenario);
    RETURN_IF_ERROR(report);

    nlohmann::ordered_json summary = summarize_report(*report);
    if (global.is_json) {
      for (const auto& sample : report->timeline)
        summary["timeline"].push_back(describe_sample(sample));
      print_json(summary);
      return {};
    }
    std::vector<TableRow> rows;
    for (const auto& [key, value] : summary.items()) {
      rows.push_back({key, key.ends_with("_bytes")   ? format_size(value.get<uint64_t>())
                           : value.is_number_float() ? fmt::format("{:.4g}", value.get<double>())
                           : value.is_null()         ? ""
                                                     : value.dump()});
    }
    print_table(rows);
    return {};
  }

  std::string path_;
  uint64_t seed_ = 1;
  uint32_t scale_percent_ = 100;
  std::vector<std::string> settings_;
  std::optional<Duration> outage_;
  std::optional<Duration> run_time_;
  bool is_time_charged_ = false;
};

const CommandRegistration<SimulateFleetCommand> kSimulateFleet(
    "simulate-fleet", "Run the controller against thousands of modelled servers");

}  // namespace
}  // namespace buddy
