#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

namespace buddy {

// Joins the first `max_count` of `names` with commas, and counts the rest: "a, b and 3 more".
inline std::string format_names(const std::vector<std::string>& names, size_t max_count) {
  const size_t count = std::min(names.size(), max_count);
  return fmt::format("{}{}", fmt::join(std::span(names).first(count), ", "),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

}  // namespace buddy
