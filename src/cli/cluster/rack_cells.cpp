#include "cli/cluster/rack_cells.h"

#include <algorithm>
#include <set>
#include <sstream>

#include <boost/algorithm/string/case_conv.hpp>

#include "runtime/file_system.h"

namespace buddy {
namespace {

using ServerList = std::vector<ProcessSpecification*>;
// By zone, then by cell.
using ServerCounts = std::map<std::string, std::vector<size_t>>;

std::string get_rack(const ProcessSpecification& server) {
  return format_rack(server.zone, server.rack);
}

Result<> record_stated_cells(const ServerList& servers, RackCells& racks) {
  for (const ProcessSpecification* server : servers) {
    if (!server->cell) continue;
    const CellId cell = racks.emplace(get_rack(*server), *server->cell).first->second;
    if (cell == *server->cell) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "server {} would be in cell {}, but its rack {} is in cell {}, and a rack "
                      "never changes its cell",
                      server->name, *server->cell, get_rack(*server), cell);
  }
  return {};
}

// A host fails as a whole, so a second cell on it would end the cells' independence.
Result<> check_hosts(const ServerList& servers) {
  std::map<std::string, const ProcessSpecification*> first_servers;
  for (const ProcessSpecification* server : servers) {
    const std::string& host = server->tuning.at("physical_host");
    const auto* first = first_servers.emplace(boost::to_lower_copy(host), server).first->second;
    if (first->cell == server->cell) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the host {} would be in two cells, through the racks {} and {}: give all "
                      "its servers one rack",
                      host, get_rack(*first), get_rack(*server));
  }
  return {};
}

// A new cell must survive the loss of a zone as the others do.
Result<> check_new_cell(const Topology& topology, CellId cell, const ServerCounts& counts) {
  for (const auto& [zone, cell_counts] : counts) {
    if (cell_counts[to_integer(cell)] > 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "cell_count = {}: cell {} would have no server in zone {}; add a rack "
                      "there, since existing racks keep their cells",
                      topology.cell_count, cell, zone);
  }
  std::set<std::string> hosts;
  for (const ProcessSpecification* server : topology.get_processes(Role::kServer, cell))
    hosts.insert(boost::to_lower_copy(server->tuning.at("physical_host")));
  if (hosts.size() >= 2) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cell_count = {}: cell {} would have servers on one host, but a volume needs 2",
                    topology.cell_count, cell);
}

}  // namespace

std::string format_rack(const std::string& zone, const std::string& rack) {
  return zone + "/" + rack;
}

Result<RackCells> read_rack_cells(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path);
  RETURN_IF_ERROR(text);
  RackCells racks;
  std::istringstream lines(*text);
  size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    std::istringstream fields(line);
    std::string rack;
    std::string rest;
    int64_t cell = -1;
    if (!(fields >> rack)) continue;
    if (!(fields >> cell) || fields >> rest || cell < 0 || cell >= kMaxCellCount ||
        std::ranges::count(rack, '/') != 1 ||
        !racks.emplace(rack, static_cast<CellId>(cell)).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}:{}: expected ZONE/RACK and a cell from 0 to {}, once for each rack",
                        path.string(), line_number, kMaxCellCount - 1);
    }
  }
  return racks;
}

Result<> write_rack_cells(const std::filesystem::path& path, const RackCells& racks) {
  std::string text;
  for (const auto& [rack, cell] : racks) text += fmt::format("{} {}\n", rack, cell);
  return replace_file(path, text, /*is_durable=*/true);
}

Result<> assign_racks(Topology& topology, RackCells& racks) {
  std::set<CellId> previous_cells;
  for (const auto& [rack, cell] : racks) previous_cells.insert(cell);
  if (!racks.empty() && to_integer(*previous_cells.rbegin()) >= topology.cell_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cell_count = {}, but the cluster has cell {}, and cannot lose cells",
                      topology.cell_count, *previous_cells.rbegin());
  }
  ServerList servers;
  for (ProcessSpecification& process : topology.processes) {
    if (process.role == Role::kServer) servers.push_back(&process);
  }
  RETURN_IF_ERROR(record_stated_cells(servers, racks));

  // The known racks count first, so that the order of the entries does not matter for them.
  ServerCounts counts;
  std::map<std::string, size_t> rack_sizes;
  for (const ProcessSpecification* server : servers) {
    std::vector<size_t>& cell_counts = counts[server->zone];
    cell_counts.resize(topology.cell_count);
    ++rack_sizes[get_rack(*server)];
    if (const auto known = racks.find(get_rack(*server)); known != racks.end())
      ++cell_counts[to_integer(known->second)];
  }
  for (ProcessSpecification* server : servers) {
    std::vector<size_t>& cell_counts = counts[server->zone];
    for (const uint32_t cell : topology.removed_cells) cell_counts[cell] = SIZE_MAX;
    const auto smallest = std::ranges::min_element(cell_counts);
    const auto [rack, is_new] =
        racks.emplace(get_rack(*server), static_cast<CellId>(smallest - cell_counts.begin()));
    if (is_new) *smallest += rack_sizes[rack->first];
    server->cell = rack->second;
    if (!topology.is_removed(rack->second)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rack {} of server {} is in the removed cell {}: delete its entries, or "
                      "empty its servers and give it another name",
                      rack->first, server->name, rack->second);
  }
  RETURN_IF_ERROR(check_hosts(servers));
  for (uint32_t number = 0; topology.cell_count > 1 && number < topology.cell_count; ++number) {
    const auto cell = static_cast<CellId>(number);
    if (!previous_cells.contains(cell) && !topology.is_removed(cell))
      RETURN_IF_ERROR(check_new_cell(topology, cell, counts));
  }
  return {};
}

}  // namespace buddy
