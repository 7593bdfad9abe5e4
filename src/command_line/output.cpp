#include "command_line/output.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace buddy {

void print_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      const size_t width = index + 1 == row.size() ? 0 : widths[index] + 2;
      line += fmt::format("{:<{}}", row[index].empty() ? "-" : row[index], width);
    }
    fmt::print("{}\n", line);
  }
}

void print_json(const nlohmann::ordered_json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace buddy
