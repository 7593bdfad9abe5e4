#pragma once

#include <string_view>

#ifdef BUDDY_SEEDED_BUGS
#include <cstdlib>
#endif

namespace buddy {

// Marks the place where a deliberate bug removes a rule. scripts/check-seeded-bugs finds each
// literal `name` in the sources, and requires the simulator to detect that bug. In every other
// build this is constant false.
#ifdef BUDDY_SEEDED_BUGS
inline bool is_bug_seeded(std::string_view name) {
  static const char* const selected_name = std::getenv("BUDDY_SEEDED_BUG");
  return selected_name != nullptr && name == selected_name;
}
#else
constexpr bool is_bug_seeded(std::string_view /*name*/) {
  return false;
}
#endif

}  // namespace buddy
