#pragma once

// The status and the budget use of a cluster of several cells.

#include "common/identifiers.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Call these in the order of the cells.
void add_cell_status(CellId cell, const proto::ClusterStatus& part, proto::ClusterStatus& status);
void add_cell_budget(const proto::BudgetStatus& part, proto::BudgetStatus& budget);

// Adds the silent cells of `reply` to its status as unknown, and decides the verdict. `root_view`
// has their last known sizes, unless the root is silent too.
void finish_status(const proto::CellList& root_view, proto::AdminReply& reply);

}  // namespace buddy
