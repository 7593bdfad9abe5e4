#pragma once

// A cell keeps the record of a retired server, whose name another cell may use later. So the first
// record that has a name need not be the server.

#include "common/identifiers.h"
#include "common/result.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Whether `server` is connected to its cell, which proves that no silent cell has it.
bool is_server_running(const proto::ServerSummary& server);

// `records` is the merged reply of all cells to list_servers with one name. Fails unless it shows
// which cell that name means.
Result<CellId> locate_server(const proto::AdminReply& records);

}  // namespace buddy
