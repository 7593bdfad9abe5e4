#include <map>

#include <nlohmann/json.hpp>

#include "admin/cluster_settings.h"
#include "command_line/command.h"
#include "command_line/output.h"
#include "heal/heal_simulation.h"

namespace buddy {
namespace {

using heal::BottleneckKind;

constexpr std::array kGroupNames = {"unaffected", "affected"};

Result<BottleneckKind> parse_bottleneck(const std::string& name) {
  const std::map<std::string, BottleneckKind> kinds = {{"zone", BottleneckKind::kZoneLink},
                                                       {"rack", BottleneckKind::kRackLink},
                                                       {"server", BottleneckKind::kServerLink},
                                                       {"disk", BottleneckKind::kDisk},
                                                       {"processor", BottleneckKind::kProcessor}};
  if (kinds.contains(name)) return kinds.at(name);
  return make_error(ErrorCode::kInvalidArgument,
                    "--bottleneck is '{}', expected zone, rack, server, disk or processor", name);
}

void print_report(const heal::HealReport& report, bool is_json) {
  nlohmann::ordered_json summary = {{"heal_seconds", nullptr},
                                    {"p99_heal_seconds", nullptr},
                                    {"primary_return_seconds", nullptr},
                                    {"outage_p99_ms", report.outage_p99 / 1.0ms},
                                    {"max_latency_ms", report.max_latency / 1.0ms},
                                    {"false_suspicions", report.false_suspicion_count}};
  if (report.heal_time) summary["heal_seconds"] = to_seconds(*report.heal_time);
  if (report.p99_heal_time) summary["p99_heal_seconds"] = to_seconds(*report.p99_heal_time);
  if (report.primary_return_time) {
    summary["primary_return_seconds"] = to_seconds(*report.primary_return_time);
  }
  nlohmann::ordered_json timeline = {{"degraded_volumes", report.degraded_counts},
                                     {"replay_bytes", report.replay_bytes}};
  for (size_t group = 0; group < kGroupNames.size(); ++group) {
    std::vector<double> p99s_ms;
    for (const Duration p99 : report.window_p99s[group]) p99s_ms.push_back(p99 / 1.0ms);
    const std::string key = fmt::format("{}_p99_ms", kGroupNames[group]);
    summary[key] = std::ranges::max(p99s_ms);
    timeline[key] = p99s_ms;
  }
  if (is_json) {
    summary["timeline"] = timeline;
    return print_json(summary);
  }
  std::vector<TableRow> rows;
  for (const auto& [key, value] : summary.items()) rows.push_back({key, value.dump()});
  print_table(rows);
}

class SimulateHealCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("--bottleneck", bottleneck_, "zone, rack or server links, disk or processor");
    options.add("--use-percent", use_percent_, "The foreground's use of the busiest of those");
    options.add_flag("--mixed", scenario_.has_mixed_sizes, "Requests of 4 KiB to 512 KiB");
    options.add_flag("--boot-storm", scenario_.has_boot_storm, "Double the requests at the heal");
    options.add_flag("--jitter", scenario_.has_jitter, "The network delays of busy machines");
    options.add_duration("--starved-delay", scenario_.starved_server_delay,
                         "The mean delay of one source's packets after the heal");
    options.add_flag("--fault-free", is_fault_free_, "The same load without the outage");
    options.add_flag("--no-heal", is_outage_continued_, "The outage continues, without re-copy");
    options.add("--lost-servers", scenario_.max_lost_server_count, "Cut off only so many servers");
    options.add("--servers", scenario_.server_count, "Number of servers");
    options.add("--volumes", scenario_.volume_count, "Number of volumes");
    options.add("--rate", scenario_.requests_per_second, "Requests per second");
    options.add_duration("--outage", scenario_.outage, "How long the zone is cut off");
    options.add_duration("--timeout", scenario_.timeout, "The longest time to run after the heal");
    options.add("--seed", scenario_.seed, "Selects the placement and the traffic");
    options.add("--set", settings_, "A cluster setting as KEY=VALUE");
  }

  Result<> run(const GlobalOptions& global) override {
    const auto bottleneck = parse_bottleneck(bottleneck_);
    RETURN_IF_ERROR(bottleneck);
    scenario_.bottleneck = *bottleneck;
    if (is_fault_free_ && is_outage_continued_)
      return make_error(ErrorCode::kInvalidArgument, "--fault-free excludes --no-heal");
    if (is_fault_free_) scenario_.fault = heal::Fault::kNone;
    if (is_outage_continued_) scenario_.fault = heal::Fault::kContinuedOutage;
    scenario_.utilization = use_percent_ / 100.0;
    RETURN_IF_ERROR(check_range("--use-percent", use_percent_, 1, 100));
    RETURN_IF_ERROR(check_range("--servers", scenario_.server_count, 3, 1000));
    RETURN_IF_ERROR(check_range("--volumes", scenario_.volume_count, 1, 10'000));
    RETURN_IF_ERROR(check_range("--rate", scenario_.requests_per_second, 1, 1e6));
    RETURN_IF_ERROR(check_range("--timeout in seconds", to_seconds(scenario_.timeout),
                                heal::HealReport::kWindowSeconds, 3600));
    for (const std::string& setting : settings_) {
      RETURN_IF_ERROR(parse_setting_assignment(setting, scenario_.settings));
    }
    return heal::run_heal_simulation(scenario_).map(
        [&](const heal::HealReport& report) { print_report(report, global.is_json); });
  }

  static Result<> check_range(const char* name, double value, double minimum, double maximum) {
    if (value >= minimum && value <= maximum) return {};
    return make_error(ErrorCode::kOutOfRange, "{} is {}, expected {} to {}", name, value, minimum,
                      maximum);
  }

  heal::HealScenario scenario_;
  std::string bottleneck_ = "zone";
  uint32_t use_percent_ = 30;
  bool is_fault_free_ = false;
  bool is_outage_continued_ = false;
  std::vector<std::string> settings_;
};

const CommandRegistration<SimulateHealCommand> kSimulateHeal(
    "simulate-heal", "Measure the latency and the time of a heal on simulated hardware");

}  // namespace
}  // namespace buddy
