#include "admin/stop_selection.h"

#include <set>

#include "admin/reply_merge.h"
#include "admin/server_location.h"

namespace buddy {
namespace {

template <typename Entries, typename Predicate>
std::set<CellId> list_cells(const Entries& entries, Predicate is_selected) {
  std::set<CellId> cells;
  for (const auto& entry : entries) {
    if (is_selected(entry)) cells.insert(CellId{entry.cell()});
  }
  return cells;
}

}  // namespace

Result<CellRequests> split_stop_selection(const proto::CheckStop& selection,
                                          const proto::AdminReply& servers,
                                          const proto::ClusterStatus& status) {
  CellRequests requests;
  bool needs_all_cells = !selection.zones().empty();
  // The root words the error for what no cell has.
  const auto add_to_cells = [&](std::set<CellId> cells, auto add_selector) {
    needs_all_cells |= cells.empty();
    if (cells.empty()) cells.insert(kRootCell);
    for (const CellId cell : cells) add_selector(*requests[cell].mutable_check_stop());
  };
  const auto list_server_cells = [&](auto is_selected) {
    return list_cells(servers.server_list().servers(), [&](const proto::ServerSummary& server) {
      return server.mode() != proto::MODE_REMOVED && is_selected(server);
    });
  };
  for (const std::string& name : selection.names()) {
    const auto has_name = [&](const auto& process) { return process.name() == name; };
    std::set<CellId> cells = list_cells(servers.server_list().servers(), has_name);
    needs_all_cells |= !cells.empty() && list_server_cells([&](const auto& server) {
                                           return has_name(server) && is_server_running(server);
                                         }).empty();
    cells.merge(list_cells(status.processes(), has_name));
    if (cells.empty()) {
      // A controller is listed by its address until it has been heard.
      needs_all_cells = true;
      cells = list_cells(status.processes(),
                         [](const auto& process) { return process.name() == process.address(); });
    }
    add_to_cells(cells, [&](proto::CheckStop& part) { part.add_names(name); });
  }
  for (const std::string& rack : selection.racks()) {
    needs_all_cells |= rack.find('/') == std::string::npos;
    add_to_cells(list_server_cells([&](const proto::ServerSummary& server) {
                   return server.rack() == rack || server.zone() + "/" + server.rack() == rack;
                 }),
                 [&](proto::CheckStop& part) { part.add_racks(rack); });
  }
  for (const std::string& zone : selection.zones()) {
    add_to_cells(list_server_cells([&](const auto& server) { return server.zone() == zone; }),
                 [&](proto::CheckStop& part) { part.add_zones(zone); });
  }
  if (needs_all_cells) RETURN_IF_ERROR(check_complete(servers));
  if (requests.empty()) requests[kRootCell].mutable_check_stop();
  return requests;
}

}  // namespace buddy
