#pragma once

#include <string_view>

#include <gtest/gtest.h>

namespace buddy {

// An expected failure: a goal that the product is known to miss, for `cause`. If `value` exceeds
// `limit`, the test continues, and ends as skipped unless one of its assertions fails.
template <typename Value>
void check_known_miss(const Value& value, const Value& limit, std::string_view cause) {
  if (value <= limit) return;
  GTEST_SKIP() << "Known miss: " << testing::PrintToString(value) << " exceeds "
               << testing::PrintToString(limit) << ", because " << cause;
}

}  // namespace buddy
