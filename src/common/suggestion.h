#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace buddy {

// Returns "; did you mean 'NAME'?" for the name that `typed` most likely misspells, or "".
std::string suggest_name(std::string_view typed, const std::vector<std::string_view>& names);

}  // namespace buddy
