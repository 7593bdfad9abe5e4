#include "control/cells/cell_services.h"

#include "control/admin/verdict.h"

namespace buddy {
namespace {

// Covers a takeover in the root.
constexpr Duration kMaxRootSilence = 5s;

void add_outdated_cell(proto::UpgradeStatus& upgrade, CellId cell) {
  proto::OutdatedProcess& process = *upgrade.add_outdated_processes();
  process.set_role("cell");
  process.set_name(fmt::format("cell {}", cell));
  process.set_is_running(true);
}

}  // namespace

CellServices::CellServices(LeaderContext& context, const ControllerOptions& options,
                           LogVerifier& log_verifier,
                           std::function<void(proto::CellReport&)> describe_cell,
                           std::function<ZoneUse()> measure_zone_use)
    : context_(context),
      claims_(context, {.request_report = [this] { link_.request_report(); },
                        .describe_failure = [this] { return link_.describe_failure(); }}),
      follower_(context, std::move(describe_cell)),
      share_follower_(context, std::move(measure_zone_use)),
      link_(context, options, log_verifier,
            {&claims_, &former_clients_, &follower_, &share_follower_}),
      share_publisher_(context, count_cells(context.state, options.cell_count)) {
  if (context.state.get_cell() != kRootCell) return;
  registry_.emplace(
      context, count_cells(context.state, options.cell_count), log_verifier,
      std::vector<ReportHandler*>{&mirror_, &directory_, &publisher_, &share_publisher_});
}

Result<> CellServices::add_other_cells(proto::UpgradeStatus& upgrade) const {
  if (!registry_) return {};
  Result<> result;
  std::map<CellId, proto::UpgradeStatus> upgrades = {{kRootCell, upgrade}};
  const proto::CellList list = registry_->list_cells();
  for (const proto::CellSummary& summary : list.cells()) {
    const CellId cell{summary.cell()};
    if (cell == kRootCell || summary.is_removed()) continue;
    const proto::CellReport* report = registry_->find_report(cell);
    if (report != nullptr && report->has_upgrade() &&
        report->cluster_version() == upgrade.cluster_version()) {
      upgrades[cell] = report->upgrade();
      upgrade.set_next_cluster_version(
          std::max(upgrade.next_cluster_version(), report->upgrade().next_cluster_version()));
    } else {
      result = make_error(ErrorCode::kFailedPrecondition,
                          "cell {} has not recently reported the releases of its processes with "
                          "cluster version {}; see `buddy status`",
                          cell, upgrade.cluster_version());
    }
  }
  upgrade.clear_outdated_processes();
  upgrade.clear_outdated_connection_count();
  for (const auto& [cell, part] : upgrades) {
    if (part.next_cluster_version() < upgrade.next_cluster_version())
      add_outdated_cell(upgrade, cell);
    upgrade.mutable_outdated_processes()->MergeFrom(part.outdated_processes());
    upgrade.set_outdated_connection_count(upgrade.outdated_connection_count() +
                                          part.outdated_connection_count());
  }
  return result;
}

bool CellServices::is_root_silent() const {
  return link_.get_silence() >= kMaxRootSilence;
}

void CellServices::add_findings(proto::ClusterStatus& status) const {
  claims_.add_findings(status);
  if (registry_) return registry_->add_findings(status);
  const bool is_overdue = is_root_silent();
  if (link_.has_been_answered() && !is_overdue) return;
  add_finding(status, is_overdue ? proto::VERDICT_WARNING : proto::VERDICT_STARTING,
              "root_unreachable",
              fmt::format("cell {} cannot create volumes without an answer from cell 0: {}",
                          context_.state.get_cell(), link_.describe_failure()));
}

Result<CellRegistry*> find_registry(CellServices* cells) {
  if (cells != nullptr && cells->get_registry() != nullptr) return cells->get_registry();
  return make_error(
      ErrorCode::kFailedPrecondition, "{}",
      cells != nullptr
          ? "these controllers do not belong to cell 0"
          : "the leader of cell 0 has a file with one cell: restart the controllers of "
            "cell 0 with the files of `buddy init`");
}

Result<> check_root_cell(const ClusterState& state) {
  if (state.get_cell() == kRootCell) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "only cell 0 takes this request, but these controllers belong to cell {}",
                    state.get_cell());
}

}  // namespace buddy
