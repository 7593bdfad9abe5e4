#pragma once

#include "admin/cell_calls.h"

namespace buddy {

// Returns a CheckStop for each cell with a selected process. `servers` and `status` are those of
// all cells. Fails if a silent cell may have a selected process.
Result<CellRequests> split_stop_selection(const proto::CheckStop& selection,
                                          const proto::AdminReply& servers,
                                          const proto::ClusterStatus& status);

}  // namespace buddy
