#include "command_line/output.h"

#include <algorithm>
#include <array>
#include <cstdio>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace buddy {
namespace {

// By ErrorCode.
constexpr std::array kErrorCodeNames = {"unknown",
                                        "invalid_argument",
                                        "not_found",
                                        "already_exists",
                                        "failed_precondition",
                                        "out_of_range",
                                        "no_space",
                                        "unavailable",
                                        "timeout",
                                        "unauthenticated",
                                        "protocol_violation",
                                        "connection_closed",
                                        "io_error",
                                        "damaged",
                                        "attached_elsewhere",
                                        "fenced",
                                        "cancelled",
                                        "damaged"};

}  // namespace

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

// NOLINTNEXTLINE(bugprone-exception-escape): only an allocation can fail.
void print_error(const Error& error, bool is_json) noexcept {
  const auto index = static_cast<size_t>(error.code);
  const nlohmann::json document = {
      {"error",
       {{"code", kErrorCodeNames[index < kErrorCodeNames.size() ? index : 0]},
        {"message", error.message}}}};
  const std::string line =
      is_json ? document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
              : "error: " + error.message;
  std::fprintf(stderr, "%s\n", line.c_str());
}

}  // namespace buddy
