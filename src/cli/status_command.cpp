#include <array>

#include <fmt/ranges.h>

#include "admin/cluster_settings.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

// With these findings the volume counts can be incomplete, or a restart can stop volumes or
// failovers. "starting" hides the other findings.
constexpr std::array<std::string_view, 4> kAwaitedFindingCodes = {
    "starting", "no_cluster", "log_rolled_back", "restore_unconfirmed"};

std::string format_recopy(const proto::RecopyStatus& recopy) {
  if (recopy.running_fill_count() + recopy.queued_fill_count() == 0) return "idle";
  return fmt::format("{}, {} running, {} queued, about {} remaining",
                     format_rate(recopy.bytes_per_second()), recopy.running_fill_count(),
                     recopy.queued_fill_count(), format_size(recopy.remaining_bytes()));
}

std::string format_volume_counts(const proto::ClusterStatus& status) {
  const proto::VolumeCounts& volumes = status.volumes();
  const uint64_t unknown_count = status.unknown_volume_count();
  return fmt::format("{} healthy, {} degraded, {} unavailable{}", volumes.healthy(),
                     volumes.degraded() - unknown_count, volumes.unavailable(),
                     unknown_count > 0 ? fmt::format(", {} unknown", unknown_count) : "");
}

std::string format_traffic(const proto::TrafficStatus& traffic) {
  if (!traffic.is_known()) return "unknown";
  std::string rates = fmt::format("{:.0f} reads/s, {:.0f} writes/s", traffic.reads_per_second(),
                                  traffic.writes_per_second());
  if (traffic.write_p99_seconds() == 0) return rates;
  return fmt::format("{}, write p50 {}, p99 {}", rates,
                     format_duration(from_seconds(traffic.write_p50_seconds())),
                     format_duration(from_seconds(traffic.write_p99_seconds())));
}

// Such as "2 of 3 up; version 0.2.0", with a count for each version if there are several.
std::string format_role(const proto::ClusterStatus& status, std::string_view role) {
  uint32_t count = role == "server" ? status.fleet().server_count() : 0;
  uint32_t up_count = role == "server" ? status.fleet().up_server_count() : 0;
  for (const proto::ProcessStatus& process : status.processes()) {
    count += process.role() == role ? 1 : 0;
    up_count += process.role() == role && process.state() == "up" ? 1 : 0;
  }
  const bool is_mixed = std::ranges::count(status.versions(), role, &proto::VersionCount::role) > 1;
  std::vector<std::string> versions;
  for (const proto::VersionCount& entry : status.versions()) {
    if (entry.role() != role) continue;
    versions.push_back(is_mixed ? fmt::format("{} ({})", entry.version(), entry.process_count())
                                : entry.version());
  }
  return fmt::format("{} of {} up{}{}", up_count, count, versions.empty() ? "" : "; version ",
                     fmt::join(versions, ", "));
}

void print_verdict(const proto::ClusterStatus& status) {
  fmt::print("Verdict: {}\n", format_enum_name(proto::Verdict_Name(status.verdict())));
  for (const proto::Finding& finding : status.findings()) {
    fmt::print("  {}: {}\n", format_enum_name(proto::Verdict_Name(finding.severity())),
               finding.message());
  }
  fmt::print("\n");
}

void print_summary(const proto::ClusterStatus& status) {
  const proto::VolumeCounts& volumes = status.volumes();
  const proto::BudgetStatus& budget = status.budget();
  std::vector<TableRow> rows = {
      {"Volumes:", format_volume_counts(status)},
      {"Servers:", format_role(status, "server")},
      {"Gateways:", format_role(status, "gateway")},
      {"Controllers:", format_role(status, "controller")},
      {"etcd:", format_role(status, "etcd")},
      {"Leader:", fmt::format("{} (term {})", status.control().leader(), status.control().term())},
      {"Traffic:", format_traffic(status.traffic())},
      {"Re-copy:", format_recopy(status.recopy())},
      {"Re-copied:",
       fmt::format("{} by replay, {} by full copy", format_size(status.recopy().replay_bytes()),
                   format_size(status.recopy().full_copy_bytes()))},
      {"Budget:", fmt::format("{} per server, {} per rack, {} per zone",
                              format_rate(budget.server_bytes_per_second()),
                              format_rate(budget.rack_bytes_per_second()),
                              format_rate(budget.zone_bytes_per_second()))}};
  if (volumes.degraded() + volumes.unavailable() > 0) {
    rows.push_back({"Time to heal:", format_time_to_heal(status.recopy())});
  }
  print_table(rows);
}

void print_zones(const proto::GroupSummary& fleet) {
  std::vector<TableRow> rows = {{"ZONE", "UP", "CAPACITY", "RESERVED", "USED", "FREE"}};
  for (const proto::GroupSummary& zone : fleet.groups()) {
    rows.push_back({zone.name(), fmt::format("{}/{}", zone.up_server_count(), zone.server_count()),
                    format_size(zone.capacity_bytes()), format_size(zone.reserved_bytes()),
                    format_size(zone.used_bytes()), format_size(zone.free_bytes())});
  }
  fmt::print("\n");
  print_table(rows);
}

void print_reasons(const proto::ClusterStatus& status) {
  if (status.reasons().empty()) return;
  std::vector<TableRow> rows = {{"VOLUMES", "STATE", "EXAMPLE", "REASON"}};
  for (const proto::ReasonCount& reason : status.reasons()) {
    rows.push_back({std::to_string(reason.volume_count()),
                    format_enum_name(proto::VolumeState_Name(reason.state())),
                    reason.example_volume(), reason.reason()});
  }
  fmt::print("\n");
  print_table(rows);
}

// Names the etcd members without which stopping the next host could stop the control plane. While a
// zone is down, its member is expected to be absent, and the wait follows only the heal.
std::vector<std::string> list_awaited_etcd_members(const proto::ClusterStatus& status) {
  const bool is_zone_down = std::ranges::any_of(status.fleet().groups(), [](const auto& zone) {
    return zone.server_count() > 0 && zone.up_server_count() == 0;
  });
  std::vector<std::string> names;
  size_t member_count = 0;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.role() != "etcd") continue;
    ++member_count;
    if (process.state() != "up") names.push_back(process.name());
  }
  if (is_zone_down && 2 * names.size() < member_count) names.clear();
  return names;
}

// Says why stopping a server or a control host is not known to be safe. Empty if it is.
std::vector<std::string> list_wait_reasons(const proto::ClusterStatus& status) {
  std::vector<std::string> reasons;
  if (status.volumes().degraded() + status.volumes().unavailable() > 0)
    reasons.push_back(fmt::format("volumes are {}", format_volume_counts(status)));
  if (const std::vector<std::string> names = list_awaited_etcd_members(status); !names.empty())
    reasons.push_back(fmt::format("unhealthy etcd members ({})", fmt::join(names, ", ")));
  for (const proto::Finding& finding : status.findings()) {
    if (std::ranges::count(kAwaitedFindingCodes, finding.code()) > 0)
      reasons.push_back(finding.message());
  }
  return reasons;
}

class StatusCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_duration(
        "--wait", timeout_,
        "Wait this long for every volume and etcd member to be healthy, and fail otherwise");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto start_time = std::chrono::steady_clock::now();
    while (true) {
      auto reply = call(request);
      RETURN_IF_ERROR(reply);
      const proto::ClusterStatus& status = reply->status();
      const std::string reasons = fmt::to_string(fmt::join(list_wait_reasons(status), "; "));
      if (!timeout_ || reasons.empty()) {
        print_status(status);
        return {};
      }
      if (std::chrono::steady_clock::now() - start_time > *timeout_) {
        print_status(status);
        return make_error(ErrorCode::kTimeout, "{} after {}", reasons, format_duration(*timeout_));
      }
      report_progress(fmt::format("{}; re-copy: {}", reasons, format_recopy(status.recopy())));
      get_client().pause(250ms);
    }
  }

  void print_status(const proto::ClusterStatus& status) const {
    if (print_if_json(status)) return;
    print_verdict(status);
    print_summary(status);
    print_zones(status.fleet());
    print_reasons(status);
  }

  std::optional<Duration> timeout_;
};

const CommandRegistration<StatusCommand> kStatus("status", "Show the cluster's health");

}  // namespace
}  // namespace buddy
