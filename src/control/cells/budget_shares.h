#pragma once

// Connects the ShareLedger, and each cell's use of the zone budget, to the link and the logs.

#include <functional>

#include "control/cells/cell_link.h"
#include "control/cells/share_ledger.h"
#include "control/leader_context.h"
#include "control/recovery/zone_use.h"

namespace buddy {

class ShareFollower final : public ReportSource {
 public:
  ShareFollower(LeaderContext& context, std::function<ZoneUse()> measure_zone_use)
      : context_(context), measure_zone_use_(std::move(measure_zone_use)) {}

  void fill_report(proto::CellReport& report) override;
  bool handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
  std::function<ZoneUse()> measure_zone_use_;
};

class SharePublisher final : public ReportHandler {
 public:
  SharePublisher(LeaderContext& context, uint32_t cell_count)
      : context_(context), cell_count_(cell_count) {}

  bool handle_report(const proto::CellReport& report, proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
  const uint32_t cell_count_;
  ShareLedger ledger_;
};

// According to the root's `state`. It is empty if `cell` has been removed.
std::optional<uint32_t> get_charge(const ClusterState& state, CellId cell);

}  // namespace buddy
