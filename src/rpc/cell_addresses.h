#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

// The addresses of each cell's controllers. A removed cell has none.
using CellAddresses = std::map<CellId, std::vector<std::string>>;

// The remaining cells of a configuration file, and those below `announced_cell_count`, which is
// from the root's leader. The file may be outdated, and then nobody must take its cells for the
// cluster.
inline std::vector<CellId> list_cluster_cells(const CellAddresses& addresses,
                                              uint32_t announced_cell_count) {
  std::vector<CellId> cells;
  for (uint32_t number = 0; number < kMaxCellCount; ++number) {
    const auto listed = addresses.find(CellId{number});
    if (listed == addresses.end() ? number < announced_cell_count : !listed->second.empty())
      cells.push_back(CellId{number});
  }
  return cells;
}

inline Error make_unlisted_cell_error(CellId cell) {
  return {ErrorCode::kFailedPrecondition,
          fmt::format("the configuration file has no [[cluster.cell]] with the number {}: replace "
                      "it with the current one from `buddy init`",
                      cell)};
}

// `leader_cell` is the one that the controllers listed for `listed_cell` have announced.
inline Result<> check_listed_cell(CellId listed_cell, CellId leader_cell) {
  if (listed_cell == leader_cell) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the configuration file lists the controllers of cell {} for cell {}",
                    leader_cell, listed_cell);
}

inline Result<std::vector<std::string>> find_controllers(const CellAddresses& addresses,
                                                         CellId cell) {
  const auto listed = addresses.find(cell);
  if (listed == addresses.end()) return tl::unexpected(make_unlisted_cell_error(cell));
  if (!listed->second.empty()) return listed->second;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the configuration file lists cell {} as removed", cell);
}

}  // namespace buddy
