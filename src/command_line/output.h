#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace buddy {

using TableRow = std::vector<std::string>;

// Prints left-aligned columns on standard output. An empty cell is printed as "-".
void print_table(const std::vector<TableRow>& rows);

// Prints one indented document on standard output.
void print_json(const nlohmann::ordered_json& document);

}  // namespace buddy
