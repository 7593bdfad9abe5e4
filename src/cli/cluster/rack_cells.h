#pragma once

// Which cell each rack belongs to. A rack never changes its cell, because its servers hold copies
// that only this cell's log describes.

#include <filesystem>
#include <map>
#include <string>

#include "cli/cluster/topology.h"

namespace buddy {

// By "ZONE/RACK".
using RackCells = std::map<std::string, CellId>;

// Has a line "ZONE/RACK CELL" for each rack that a cluster of several cells has ever had.
inline constexpr const char* kRackCellsFile = "cells.txt";

std::string format_rack(const std::string& zone, const std::string& rack);

Result<RackCells> read_rack_cells(const std::filesystem::path& path);
Result<> write_rack_cells(const std::filesystem::path& path, const RackCells& racks);

// Gives every server the cell of its rack, and adds the new racks to `racks`. A new rack without
// the key `cell` goes to the cell with the fewest servers in its zone.
Result<> assign_racks(Topology& topology, RackCells& racks);

}  // namespace buddy
