#pragma once

// Turns the cells' replies to one request into the reply that a single cell would have given.

#include "admin/cell_calls.h"

namespace buddy {

// A cell that does not know a name of the request adds nothing, and one that fails otherwise is
// listed in silent_cells. Fails if no cell has succeeded.
Result<proto::AdminReply> merge_replies(const proto::AdminRequest& request, CellReplies replies);

// Fails with the errors of reply.silent_cells, if there are any.
Result<> check_complete(const proto::AdminReply& reply);
// The same, for a caller that has printed what the other cells have listed.
Result<> check_complete_list(const proto::AdminReply& reply);

}  // namespace buddy
