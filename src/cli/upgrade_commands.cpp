// buddy upgrade status and finalize, and buddy server-admin ok-to-stop.

#include <fmt/ranges.h>

#include "cli/admin_command.h"
#include "cli/stop_permission.h"
#include "command_line/output.h"
#include "control/membership/cluster_version.h"

namespace buddy {
namespace {

void print_upgrade(const proto::UpgradeStatus& upgrade) {
  fmt::print("Cluster version: {}\n", upgrade.cluster_version());
  if (upgrade.next_cluster_version() == upgrade.cluster_version()) {
    fmt::print("No process supports a later one, so there is nothing to finalize.\n");
  } else if (const Result<> result = check_finalization(upgrade, /*is_forced=*/false); result) {
    fmt::print(
        "Every process supports version {}. `buddy upgrade finalize` enables it, and cannot be "
        "undone.\n",
        upgrade.next_cluster_version());
  } else {
    fmt::print("An upgrade is under way, but {}.\n", result.error().message);
  }
  std::vector<TableRow> rows = {{"ROLE", "RELEASE", "PROCESSES"}};
  for (const proto::VersionCount& entry : upgrade.versions())
    rows.push_back({entry.role(), entry.version(), std::to_string(entry.process_count())});
  fmt::print("\n");
  print_table(rows);
}

class UpgradeStatusCommand : public AdminCommand {
  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_get_upgrade_status();
    return call(request).map([&](const proto::AdminReply& reply) {
      if (!print_if_json(reply.upgrade_status())) print_upgrade(reply.upgrade_status());
    });
  }
};

class FinalizeCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_flag("--force", is_forced_,
                     "Even if absent processes last ran the previous release");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_finalize_upgrade();
    std::optional<proto::AdminRequest> forced_request;
    if (is_forced_) forced_request.emplace().mutable_finalize_upgrade()->set_is_forced(true);
    const Result<proto::AdminReply> reply = call_with_force(request, forced_request);
    RETURN_IF_ERROR(reply);
    const uint32_t version = reply->upgrade_status().cluster_version();
    RETURN_IF_ERROR(get_client().wait_for_cells(
        [&](const proto::CellSummary& cell) { return cell.cluster_version() >= version; },
        fmt::format("version {}", version)));
    if (!print_if_json(reply->upgrade_status()))
      fmt::print("The cluster version is {}.\n", version);
    return {};
  }

  bool is_forced_ = false;
};

class OkToStopCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("NAME", names_, "Servers, controllers or etcd members");
    options.add("--rack", racks_, "The servers of a rack, as RACK or ZONE/RACK");
    options.add("--zone", zones_, "The servers of a zone");
    options.add_duration("--wait", timeout_, "Wait this long for the stop to become safe");
  }

  Result<> check_arguments() const override {
    if (!names_.empty() || !racks_.empty() || !zones_.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected a NAME, --rack or --zone");
  }

  Result<> execute() override {
    proto::CheckStop selection;
    selection.mutable_names()->Add(names_.begin(), names_.end());
    selection.mutable_racks()->Add(racks_.begin(), racks_.end());
    selection.mutable_zones()->Add(zones_.begin(), zones_.end());
    const Result<proto::StopVerdict> verdict = wait_for_stop_verdict(
        get_client(), selection, timeout_, [this](const auto& line) { report_progress(line); });
    RETURN_IF_ERROR(verdict);
    if (!print_if_json(*verdict) && verdict->is_ok())
      fmt::print("ok to stop {}\n", fmt::join(verdict->names(), " "));
    return check_stop_verdict(*verdict);
  }

  std::vector<std::string> names_;
  std::vector<std::string> racks_;
  std::vector<std::string> zones_;
  Duration timeout_ = 0s;
};

const GroupRegistration kGroup("upgrade", "Follow and finish an upgrade");
const CommandRegistration<UpgradeStatusCommand> kStatus(
    "upgrade status", "Show the cluster version, and the processes that lack the next one");
const CommandRegistration<FinalizeCommand> kFinalize(
    "upgrade finalize",
    "Enable the running release's formats, after which it cannot be taken back");
const CommandRegistration<OkToStopCommand> kOkToStop(
    "server-admin ok-to-stop", "Succeed only if every volume would keep serving without these");

}  // namespace
}  // namespace buddy
