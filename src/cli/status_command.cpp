#include <array>
#include <map>
#include <set>

#include <fmt/ranges.h>

#include "admin/cluster_settings.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

// With these findings the volume counts can be incomplete, or a restart can stop volumes or
// failovers. "starting" hides the other findings.
constexpr std::array<std::string_view, 5> kAwaitedFindingCodes = {
    "cell_unknown", "starting", "no_cluster", "log_rolled_back", "restore_unconfirmed"};
// Exceeds the leader's longest poll of the etcd members. A shorter --wait is extended to it.
constexpr Duration kControlStateTimeout = 15s;

struct ControlRole {
  std::string_view role;
  std::string_view plural;
};
constexpr std::array<ControlRole, 2> kControlRoles = {
    {{"etcd", "etcd members"}, {"controller", "controllers"}}};

std::string format_recopy(const proto::RecopyStatus& recopy) {
  if (recopy.running_fill_count() + recopy.queued_fill_count() == 0) return "idle";
  return fmt::format("{}, {} running, {} queued, about {} remaining",
                     format_rate(recopy.bytes_per_second()), recopy.running_fill_count(),
                     recopy.queued_fill_count(), format_size(recopy.remaining_bytes()));
}

std::string format_volume_counts(const proto::ClusterStatus& status) {
  const proto::VolumeCounts& volumes = status.volumes();
  const uint64_t unknown_count = status.unknown_volume_count();
  const bool lacks_cells =
      unknown_count == 0 && !std::ranges::all_of(status.cells(), &proto::CellStatus::is_known);
  return fmt::format("{} healthy, {} degraded, {} unavailable{}{}", volumes.healthy(),
                     volumes.degraded() - unknown_count, volumes.unavailable(),
                     unknown_count > 0 ? fmt::format(", {} unknown", unknown_count) : "",
                     lacks_cells ? ", without the unknown cells" : "");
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
      {"Version:", std::to_string(status.cluster_version())},
      {"Traffic:", format_traffic(status.traffic())},
      {"Re-copy:", format_recopy(status.recopy())},
      {"Re-copied:",
       fmt::format("{} by replay, {} by full copy", format_size(status.recopy().replay_bytes()),
                   format_size(status.recopy().full_copy_bytes()))},
      {"Budget:", fmt::format("{} per server, {} per rack, {} per zone",
                              format_rate(budget.server_bytes_per_second()),
                              format_rate(budget.rack_bytes_per_second()),
                              format_rate(budget.zone_bytes_per_second()))}};
  if (!status.cells().empty())
    std::erase_if(rows, [](const TableRow& row) { return row[0] == "Leader:"; });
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

void print_cells(const proto::ClusterStatus& status) {
  if (status.cells().empty()) return;
  std::vector<TableRow> rows = {
      {"CELL", "VERDICT", "UP", "HEALTHY", "DEGRADED", "UNAVAILABLE", "FREE", "LEADER"}};
  for (const proto::CellStatus& cell : status.cells()) {
    const proto::VolumeCounts& volumes = cell.volumes();
    TableRow& row = rows.emplace_back(
        TableRow{std::to_string(cell.cell()), format_enum_name(proto::Verdict_Name(cell.verdict())),
                 fmt::format("{}/{}", cell.up_server_count(), cell.server_count()),
                 std::to_string(volumes.healthy()), std::to_string(volumes.degraded()),
                 std::to_string(volumes.unavailable()), format_size(cell.free_bytes()),
                 fmt::format("{} (term {})", cell.leader(), cell.term())});
    if (cell.is_known()) continue;
    std::fill(row.begin() + 1, row.end(), "");
    row[1] = "unknown";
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

// Says why stopping a server is not known to be safe. Empty if it is.
std::vector<std::string> list_wait_reasons(const proto::ClusterStatus& status,
                                           bool needs_separation) {
  std::vector<std::string> reasons;
  const bool needs_two_zones = needs_separation && status.pending_zone_move_count() > 0;
  if (status.volumes().degraded() + status.volumes().unavailable() > 0)
    reasons.push_back(fmt::format("volumes are {}", format_volume_counts(status)));
  for (const proto::Finding& finding : status.findings()) {
    if (std::ranges::count(kAwaitedFindingCodes, finding.code()) > 0 ||
        (needs_separation && finding.code() == "volumes_on_one_host") ||
        (needs_two_zones && finding.code() == "volumes_in_one_zone"))
      reasons.push_back(finding.message());
  }
  return reasons;
}

// Adds why stopping a control host could stop the control plane.
void add_control_plane_reasons(const proto::ClusterStatus& status,
                               std::vector<std::string>& reasons) {
  for (const auto& [role, plural] : kControlRoles) {
    std::set<uint32_t> polled_cells;
    std::vector<std::string> names;
    for (const proto::ProcessStatus& process : status.processes()) {
      if (process.role() != role) continue;
      polled_cells.insert(process.cell());
      if (process.state() != "up") names.push_back(process.name());
    }
    if (std::cmp_less(polled_cells.size(), std::max(status.cells_size(), 1)))
      reasons.push_back(fmt::format("the leader has not polled the {}", plural));
    if (!names.empty())
      reasons.push_back(fmt::format("unhealthy {} ({})", plural, fmt::join(names, ", ")));
  }
}

// The age of the leader's oldest information about an etcd member or a controller.
Duration get_control_state_age(const proto::ClusterStatus& status) {
  Duration age{};
  for (const proto::ProcessStatus& process : status.processes()) {
    if (std::ranges::count(kControlRoles, process.role(), &ControlRole::role) > 0)
      age = std::max(age, from_seconds(process.state_age_seconds()));
  }
  return age;
}

// Says why control processes that are listed as up may not be. Empty if they are.
std::string_view describe_unconfirmed_state(const proto::ClusterStatus& status, Duration elapsed) {
  // A process that failed just before this command is still listed as up.
  if (get_control_state_age(status) > elapsed)
    return "the leader has not heard the control processes since this command began";
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> peer_counts;  // By cell.
  for (const proto::ProcessStatus& process : status.processes()) {
    const std::pair counts(process.reachable_disk_count(), process.reachable_gateway_count());
    if (process.role() == "controller" &&
        peer_counts.emplace(process.cell(), counts).first->second != counts)
      return "the controllers hear different numbers of disks or gateways";
  }
  return "";
}

class StatusCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_duration(
        "--wait", timeout_,
        "Wait this long for every volume, etcd member and controller to be healthy, or fail");
    options.add_flag(
        "--volumes-only", is_volumes_only_,
        "With --wait: ignore etcd members, controllers and zones, as while a zone is down");
    declare_cell_option(options, "Only this cell");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto start_time = std::chrono::steady_clock::now();
    while (true) {
      const Duration elapsed = std::chrono::steady_clock::now() - start_time;
      auto reply = call(request);
      RETURN_IF_ERROR(reply);
      const proto::ClusterStatus& status = reply->status();
      std::vector<std::string> reason_list =
          list_wait_reasons(status, /*needs_separation=*/!is_volumes_only_);
      if (!is_volumes_only_) add_control_plane_reasons(status, reason_list);
      Duration timeout = timeout_.value_or(0s);
      const std::string_view unconfirmed_state = describe_unconfirmed_state(status, elapsed);
      if (!is_volumes_only_ && reason_list.empty() && !unconfirmed_state.empty()) {
        reason_list.emplace_back(unconfirmed_state);
        timeout = std::max(timeout, kControlStateTimeout);
      }
      const std::string reasons = fmt::to_string(fmt::join(reason_list, "; "));
      if (!timeout_ || reasons.empty()) {
        print_status(status);
        return {};
      }
      if (std::chrono::steady_clock::now() - start_time > timeout) {
        print_status(status);
        return make_error(ErrorCode::kTimeout, "{} after {}", reasons, format_duration(timeout));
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
    print_cells(status);
    print_reasons(status);
  }

  std::optional<Duration> timeout_;
  bool is_volumes_only_ = false;
};

const CommandRegistration<StatusCommand> kStatus("status", "Show the cluster's health");

}  // namespace
}  // namespace buddy
