#include "common/suggestion.h"

#include <algorithm>
#include <cctype>
#include <numeric>

#include <fmt/format.h>

namespace buddy {
namespace {

constexpr size_t kMaxDistance = 2;
constexpr size_t kCharactersPerEdit = 3;

// The insertions, deletions, substitutions and transpositions between the two, ignoring case.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  const auto is_equal = [&](size_t left_count, size_t right_count) {
    return std::tolower(static_cast<unsigned char>(left[left_count - 1])) ==
           std::tolower(static_cast<unsigned char>(right[right_count - 1]));
  };
  std::vector<size_t> current(right.size() + 1);
  std::iota(current.begin(), current.end(), 0);
  std::vector<size_t> previous = current;
  std::vector<size_t> older = current;
  for (size_t row = 1; row <= left.size(); ++row) {
    std::swap(older, previous);
    std::swap(previous, current);
    current[0] = row;
    for (size_t column = 1; column <= right.size(); ++column) {
      current[column] = std::min({previous[column] + 1, current[column - 1] + 1,
                                  previous[column - 1] + (is_equal(row, column) ? 0 : 1)});
      if (row > 1 && column > 1 && is_equal(row, column - 1) && is_equal(row - 1, column)) {
        current[column] = std::min(current[column], older[column - 2] + 1);
      }
    }
  }
  return current.back();
}

}  // namespace

std::string suggest_name(std::string_view typed, const std::vector<std::string_view>& names) {
  std::string_view best_name;
  size_t best_distance = std::min(typed.size() / kCharactersPerEdit, kMaxDistance) + 1;
  for (const std::string_view name : names) {
    if (name.size() > typed.size() + kMaxDistance || typed.size() > name.size() + kMaxDistance)
      continue;
    const size_t distance = compute_edit_distance(typed, name);
    if (distance >= best_distance) continue;
    best_distance = distance;
    best_name = name;
  }
  if (best_name.empty() && typed.size() >= kCharactersPerEdit) {
    const auto is_extension = [&](std::string_view name) { return name.starts_with(typed); };
    if (std::ranges::count_if(names, is_extension) == 1)
      best_name = *std::ranges::find_if(names, is_extension);
  }
  return best_name.empty() ? "" : fmt::format("; did you mean '{}'?", best_name);
}

}  // namespace buddy
