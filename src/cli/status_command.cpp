#include "admin/cluster_settings.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

std::string format_recopy(const proto::RecopyStatus& recopy) {
  if (recopy.running_fill_count() + recopy.queued_fill_count() == 0) return "idle";
  return fmt::format("{}, {} running, {} queued, about {} remaining",
                     format_rate(recopy.bytes_per_second()), recopy.running_fill_count(),
                     recopy.queued_fill_count(), format_size(recopy.remaining_bytes()));
}

void print_summary(const proto::ClusterStatus& status) {
  const proto::VolumeCounts& volumes = status.volumes();
  const proto::TrafficStatus& traffic = status.traffic();
  const proto::BudgetStatus& budget = status.budget();
  std::vector<TableRow> rows = {
      {"Volumes:", fmt::format("{} healthy, {} degraded, {} unavailable", volumes.healthy(),
                               volumes.degraded(), volumes.unavailable())},
      {"Servers:",
       fmt::format("{} of {} up", status.fleet().up_server_count(), status.fleet().server_count())},
      {"Leader:", fmt::format("{} (term {})", status.control().leader(), status.control().term())},
      {"Traffic:", fmt::format("{:.0f} reads/s, {:.0f} writes/s, write p50 {}, p99 {}",
                               traffic.reads_per_second(), traffic.writes_per_second(),
                               format_duration(from_seconds(traffic.write_p50_seconds())),
                               format_duration(from_seconds(traffic.write_p99_seconds())))},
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
  for (const std::string& warning : status.warnings()) rows.push_back({"Warning:", warning});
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

class StatusCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_duration("--wait", timeout_,
                         "Wait this long for every volume to be healthy, and fail otherwise");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_get_status();
    const auto start_time = std::chrono::steady_clock::now();
    while (true) {
      auto reply = call(request);
      RETURN_IF_ERROR(reply);
      const proto::ClusterStatus& status = reply->status();
      const std::string counts =
          fmt::format("{} degraded and {} unavailable volumes", status.volumes().degraded(),
                      status.volumes().unavailable());
      if (!timeout_ || status.volumes().degraded() + status.volumes().unavailable() == 0) {
        print_status(status);
        return {};
      }
      if (std::chrono::steady_clock::now() - start_time > *timeout_) {
        print_status(status);
        return make_error(ErrorCode::kTimeout, "{} after {}", counts, format_duration(*timeout_));
      }
      report_progress(fmt::format("{}; re-copy: {}", counts, format_recopy(status.recopy())));
      get_client().pause(250ms);
    }
  }

  void print_status(const proto::ClusterStatus& status) const {
    if (print_if_json(status)) return;
    print_summary(status);
    print_zones(status.fleet());
    print_reasons(status);
  }

  std::optional<Duration> timeout_;
};

const CommandRegistration<StatusCommand> kStatus("status", "Show the cluster's health");

}  // namespace
}  // namespace buddy
