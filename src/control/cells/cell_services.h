#pragma once

#include <functional>
#include <optional>

#include "control/cells/budget_shares.h"
#include "control/cells/cell_registry.h"
#include "control/cells/former_clients.h"
#include "control/cells/name_claims.h"
#include "control/cells/name_directory.h"
#include "control/cells/root_link.h"
#include "control/cells/shared_settings.h"

namespace buddy {

// What a leader does only in a cluster of several cells. No failover uses it.
class CellServices {
 public:
  // `describe_cell` adds the load and the upgrade status to a report.
  CellServices(LeaderContext& context, const ControllerOptions& options, LogVerifier& log_verifier,
               std::function<void(proto::CellReport&)> describe_cell,
               std::function<ZoneUse()> measure_zone_use);

  NameClaims& get_claims() { return claims_; }
  // Null except in the root.
  CellRegistry* get_registry() { return registry_ ? &*registry_ : nullptr; }
  // In the root, extends this cell's `upgrade` to all cells. Fails if one's status is unknown.
  Result<> add_other_cells(proto::UpgradeStatus& upgrade) const;
  void add_findings(proto::ClusterStatus& status) const;
  bool is_root_silent() const;

 private:
  LeaderContext& context_;
  NameClaims claims_;
  FormerClientsFollower former_clients_{context_};
  SettingsFollower follower_;
  ShareFollower share_follower_;
  RootLink link_;

  FormerClientsMirror mirror_{context_};
  NameDirectory directory_{context_};
  SettingsPublisher publisher_{context_};
  SharePublisher share_publisher_;
  std::optional<CellRegistry> registry_;  // Only in the root.
};

// Fails unless the leader with `cells`, which may be null, is the root of several cells.
Result<CellRegistry*> find_registry(CellServices* cells);
// Fails unless `state` is the root's.
Result<> check_root_cell(const ClusterState& state);

}  // namespace buddy
