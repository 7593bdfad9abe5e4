#include "control/cells/budget_shares.h"

#include <cmath>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Rounds up, except for the error of a share's own conversion.
uint32_t convert_to_millionths(double fraction) {
  return static_cast<uint32_t>(std::max(std::ceil(fraction * kWholeShare - 1e-3), 0.0));
}

}  // namespace

void ShareFollower::fill_report(proto::CellReport& report) {
  const ZoneUse use = measure_zone_use_();
  proto::ShareReport& share = *report.mutable_share();
  share.set_share(context_.state.zone_share);
  share.set_held_share(convert_to_millionths(use.held_share));
  share.set_silent_share(convert_to_millionths(use.silent_share));
  share.set_demand(convert_to_millionths(use.demand));
  share.set_urgent_demand(convert_to_millionths(use.urgent_demand));
}

bool ShareFollower::handle_answer(const proto::CellReport& /*report*/,
                                  const proto::CellAnswer& answer) {
  if (answer.share() == context_.state.zone_share) return false;
  proto::LogEntry entry;
  entry.set_set_zone_share(answer.share());
  context_.queue.add_entry(std::move(entry));
  return true;
}

bool SharePublisher::handle_report(const proto::CellReport& report, proto::CellAnswer& answer) {
  const ClusterState& state = context_.state;
  std::vector<std::optional<uint32_t>> charges(cell_count_);
  for (uint32_t cell = 0; cell < cell_count_; ++cell)
    charges[cell] = get_charge(state, CellId{cell});
  const proto::ShareReport& share = report.share();
  const CellUse use{.server_count = report.load().server_count(),
                    .share = std::min(share.share(), kWholeShare),
                    .held_share = share.held_share(),
                    .silent_share = std::min(share.silent_share(), kWholeShare),
                    .demand = share.demand(),
                    .urgent_demand = share.urgent_demand()};
  const ShareLedger::Decision decision =
      ledger_.handle_report(report.cell(), use, charges, context_.runtime.get_time());
  answer.set_share(decision.share);
  if (state.directory.charges.contains(CellId{report.cell()}) &&
      decision.charge == charges[report.cell()]) {
    return false;
  }
  proto::LogEntry entry;
  entry.mutable_set_charge()->set_cell(report.cell());
  entry.mutable_set_charge()->set_charge(decision.charge);
  context_.queue.add_entry(std::move(entry));
  return true;
}

std::optional<uint32_t> get_charge(const ClusterState& state, CellId cell) {
  const CellDirectory& directory = state.directory;
  const auto record = directory.cells.find(cell);
  if (record != directory.cells.end() && record->second.is_removed) return std::nullopt;
  if (const auto charge = directory.charges.find(cell); charge != directory.charges.end())
    return charge->second;
  if (to_integer(cell) < directory.restored_cell_count &&
      !is_bug_seeded("restored_root_charges_nothing")) {
    return kWholeShare;
  }
  // The root has the whole budget until it has other cells.
  return cell == kRootCell ? state.zone_share : 0;
}

}  // namespace buddy
