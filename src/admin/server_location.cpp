#include "admin/server_location.h"

#include <fmt/ranges.h>

#include "admin/reply_merge.h"

namespace buddy {

bool is_server_running(const proto::ServerSummary& server) {
  const std::string& state = server.state();
  return state != "removed" && state != "down" && state != "disconnected" && state != "unknown";
}

Result<CellId> locate_server(const proto::AdminReply& records) {
  const auto& servers = records.server_list().servers();
  if (servers.empty()) return make_error(ErrorCode::kNotFound, "no cell has that server");
  const std::string& name = servers[0].name();
  if (const Result<> result = check_complete(records); !result) {
    return make_error(result.error().code,
                      "server {} is not running in cell {}, and may belong to a silent cell; pass "
                      "--cell to choose one: {}",
                      name, servers[0].cell(), result.error().message);
  }
  const auto is_removed = [](const auto& server) { return server.mode() == proto::MODE_REMOVED; };
  const bool are_all_removed = std::ranges::all_of(servers, is_removed);
  std::vector<uint32_t> cells;
  for (const proto::ServerSummary& server : servers) {
    if (are_all_removed || !is_removed(server)) cells.push_back(server.cell());
  }
  if (cells.size() == 1) return CellId{cells.front()};
  std::ranges::sort(cells);
  return make_error(ErrorCode::kFailedPrecondition,
                    "cells {} each have a server named {}: pass --cell, and remove the retired one",
                    fmt::join(cells, " and "), name);
}

}  // namespace buddy
