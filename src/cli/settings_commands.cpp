// buddy budget and buddy settings, which both edit the cluster-wide settings.

#include "admin/cluster_settings.h"
#include "admin/reply_merge.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

TableRow format_budget_row(const char* scope, uint64_t bytes_per_second,
                           const google::protobuf::RepeatedPtrField<proto::BudgetUse>& uses) {
  const proto::BudgetUse& busiest = uses.empty() ? proto::BudgetUse::default_instance() : uses[0];
  return {scope, bytes_per_second == 0 ? "0 (paused)" : format_rate(bytes_per_second),
          format_rate(busiest.used_bytes_per_second()),
          format_rate(busiest.leased_bytes_per_second()), busiest.name()};
}

void print_cell_shares(const proto::BudgetStatus& budget) {
  std::vector<TableRow> rows = {{"CELL", "SHARE", "ZONE BUDGET", "USED", "LEASED", "BUSIEST"}};
  for (const proto::CellShare& cell : budget.cells()) {
    const double bytes_per_second =
        cell.zone_share() * static_cast<double>(budget.zone_bytes_per_second());
    rows.push_back({std::to_string(cell.cell()), fmt::format("{:.1f}%", 100 * cell.zone_share()),
                    format_rate(static_cast<uint64_t>(bytes_per_second)),
                    format_rate(cell.busiest_zone().used_bytes_per_second()),
                    format_rate(cell.busiest_zone().leased_bytes_per_second()),
                    cell.busiest_zone().name()});
  }
  fmt::print("\n");
  print_table(rows);
}

class BudgetShowCommand : public AdminCommand {
 protected:
  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_get_budget();
    auto reply = get_client().call_available_cells(request);
    RETURN_IF_ERROR(reply);
    const proto::BudgetStatus& budget = reply->budget();
    if (print_if_json(budget)) return check_complete_list(*reply);
    print_table({{"SCOPE", "BUDGET", "USED", "LEASED", "BUSIEST"},
                 format_budget_row("server", budget.server_bytes_per_second(), budget.servers()),
                 format_budget_row("rack", budget.rack_bytes_per_second(), budget.racks()),
                 format_budget_row("zone", budget.zone_bytes_per_second(), budget.zones())});
    if (!budget.cells().empty()) print_cell_shares(budget);
    return check_complete_list(*reply);
  }
};

class BudgetSetCommand : public BudgetShowCommand {
  void declare_options(OptionList& options) override {
    options.add_rate("--server", server_rate_, "Per server, such as 10MiB/s; 0 pauses re-copy");
    options.add_rate("--rack", rack_rate_, "Per rack uplink");
    options.add_rate("--zone", zone_rate_, "Per zone link");
  }

  Result<> check_arguments() const override {
    if (!server_rate_ && !rack_rate_ && !zone_rate_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "give at least one of --server, --rack, --zone");
    }
    return {};
  }

  Result<> execute() override {
    proto::AdminRequest request;
    proto::ClusterSettings& changes = *request.mutable_update_settings();
    if (server_rate_) changes.set_server_bytes_per_second(*server_rate_);
    if (rack_rate_) changes.set_rack_bytes_per_second(*rack_rate_);
    if (zone_rate_) changes.set_zone_bytes_per_second(*zone_rate_);
    RETURN_IF_ERROR(call(request));
    RETURN_IF_ERROR(get_client().wait_for_cells(&proto::CellSummary::has_settings, "the budget"));
    return BudgetShowCommand::execute();
  }

  std::optional<uint64_t> server_rate_;
  std::optional<uint64_t> rack_rate_;
  std::optional<uint64_t> zone_rate_;
};

class SettingsShowCommand : public AdminCommand {
 protected:
  Result<> execute() override { return update_settings({}); }

  Result<> update_settings(const proto::ClusterSettings& changes) {
    proto::AdminRequest request;
    *request.mutable_update_settings() = changes;
    auto reply = call(request);
    RETURN_IF_ERROR(reply);
    if (changes.ByteSizeLong() > 0)
      RETURN_IF_ERROR(get_client().wait_for_cells(&proto::CellSummary::has_settings, "the change"));
    if (print_if_json(reply->settings())) return {};
    std::vector<TableRow> rows = {{"KEY", "VALUE"}};
    for (auto& [key, value] : format_settings(reply->settings())) rows.push_back({key, value});
    print_table(rows);
    return {};
  }
};

class SettingsSetCommand : public SettingsShowCommand {
  void declare_options(OptionList& options) override {
    options.add("ASSIGNMENT", assignments_, "KEY=VALUE, such as server_wait_seconds=5m")
        .set_required();
  }

  Result<> check_arguments() const override {
    RETURN_IF_ERROR(parse_assignments());
    return {};
  }

  Result<> execute() override { return update_settings(*parse_assignments()); }

  Result<proto::ClusterSettings> parse_assignments() const {
    proto::ClusterSettings changes;
    for (const std::string& assignment : assignments_) {
      RETURN_IF_ERROR(parse_setting_assignment(assignment, changes));
    }
    return changes;
  }

  std::vector<std::string> assignments_;
};

const GroupRegistration kBudget("budget", "Show or change the re-copy budgets");
const CommandRegistration<BudgetShowCommand> kBudgetShow("budget show",
                                                         "Show budgets and their use");
const CommandRegistration<BudgetSetCommand> kBudgetSet("budget set", "Change budgets");
const GroupRegistration kSettings("settings", "Show or change the cluster-wide settings");
const CommandRegistration<SettingsShowCommand> kSettingsShow("settings show", "Show the settings");
const CommandRegistration<SettingsSetCommand> kSettingsSet("settings set", "Change settings");

}  // namespace
}  // namespace buddy
