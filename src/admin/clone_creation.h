#pragma once

// Places clones in cells. See control/cells/import_service.h.

#include "admin/cell_calls.h"

namespace buddy {

// Begins the message of the error for a selected cell whose import is unfinished.
inline constexpr std::string_view kUnfinishedImportPrefix = "the import is unfinished";

// Whether `request` creates only clones, of one snapshot.
bool has_one_parent(const proto::AdminRequest& request);

// Creates the clones of such a request in `selected_cell`, or else in `parent_cell` or in a cell
// that has imported the parent. It begins the imports of a parent with many clones, or whose cell
// is full, and waits for none.
void create_clones(CellCalls& cells, const proto::AdminRequest& request, CellId parent_cell,
                   std::optional<CellId> selected_cell, const CallTimeouts& timeouts,
                   AdminCallback callback);

}  // namespace buddy
