#pragma once

// Divides the zone budget among the cells. It runs in the root's leader, which logs a *charge* for
// each cell: an upper bound on the rates that the cell's sources may be obeying.
//
// Invariant: the cells' traffic adds up to no more than the budget. A charge rises before the share
// does, and only into what the other charges leave. It falls only to the share that the cell
// reports as held. Nothing expires, so a partition or a takeover only leaves a charge high.
// models/cell_shares.pml checks these rules.

#include <optional>
#include <span>
#include <vector>

#include "common/units.h"
#include "control/state/cell_directory.h"

namespace buddy {

// Shares are in millionths of the zone budget. ZoneUse explains the last four.
struct CellUse {
  uint32_t server_count = 0;
  // The one in the cell's log.
  uint32_t share = 0;
  uint32_t held_share = 0;
  uint32_t silent_share = 0;
  uint32_t demand = 0;
  uint32_t urgent_demand = 0;
};

class ShareLedger {
 public:
  struct Decision {
    // The cell may learn of it once `charge` is durable.
    uint32_t share = 0;
    uint32_t charge = 0;
  };

  // `charges` has an element for each cell, with every earlier decision. It is empty for a cell
  // that has been removed.
  Decision handle_report(size_t cell, const CellUse& use,
                         std::span<const std::optional<uint32_t>> charges, MonotonicTime now);

 private:
  struct Cell {
    CellUse use;
    std::optional<MonotonicTime> report_time;
  };

  uint32_t compute_target(size_t cell, std::span<const std::optional<uint32_t>> charges,
                          MonotonicTime now) const;

  std::vector<Cell> cells_;
};

}  // namespace buddy
