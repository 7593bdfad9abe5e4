#pragma once

// Places new volumes in cells.

#include "admin/cell_calls.h"

namespace buddy {

// Divides `volume_count` among the cells in proportion to their free space, with `random` deciding
// the remainders. Cells that do not report get nothing, and overloaded ones only if all are.
std::map<CellId, size_t> divide_among_cells(const proto::CellList& cells, size_t volume_count,
                                            uint64_t random);

// Sends each cell its part of `request`, which is atomic only within that part. A part goes to the
// other cells if its own is silent or has no space. A name that a cell holds goes to that cell.
void create_volumes(CellCalls& cells, const proto::CreateVolumes& request,
                    const CallTimeouts& timeouts, AdminCallback callback);

}  // namespace buddy
