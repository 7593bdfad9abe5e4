#pragma once

// The root decides the settings, the key revocations and the cluster version. Every other cell logs
// a copy, and passes it to its servers as its own. Revocations and the version also flow back, so
// that a restore of the root undoes neither.

#include <functional>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"

namespace buddy {

// Whether `copy` has every setting of `settings` that this release knows.
bool has_settings(const proto::ClusterSettings& copy, const proto::ClusterSettings& settings);
proto::KeyRecords find_unreported_revocations(const proto::CellReport& report,
                                              const proto::KeyRecords& revocations);

class SettingsFollower final : public ReportSource {
 public:
  // `describe_cell` adds the load and the upgrade status to a report.
  SettingsFollower(LeaderContext& context, std::function<void(proto::CellReport&)> describe_cell)
      : context_(context), describe_cell_(std::move(describe_cell)) {}

  void fill_report(proto::CellReport& report) override;
  bool handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
  std::function<void(proto::CellReport&)> describe_cell_;
};

class SettingsPublisher final : public ReportHandler {
 public:
  explicit SettingsPublisher(LeaderContext& context) : context_(context) {}

  bool handle_report(const proto::CellReport& report, proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
};

}  // namespace buddy
