#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "common/result.h"

namespace buddy {

using TableRow = std::vector<std::string>;

// Prints left-aligned columns on standard output. An empty cell is printed as "-".
void print_table(const std::vector<TableRow>& rows);

// Prints one indented document on standard output.
void print_json(const nlohmann::ordered_json& document);

// Prints one line on standard error: "error: MESSAGE", or {"error": {"code", "message"}}.
void print_error(const Error& error, bool is_json) noexcept;

}  // namespace buddy
