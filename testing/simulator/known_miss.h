#pragma once

#include <string_view>

#include <gtest/gtest.h>

namespace buddy {

// An expected failure: a goal that the product is known to miss, for `cause`. If `value` exceeds
// `limit`, the test continues, and ends as skipped unless one of its assertions fails. A value
// above `max_ratio` times the limit is a regression, and fails the test.
template <typename Value>
void check_known_miss(const Value& value, const Value& limit, int max_ratio,
                      std::string_view cause) {
  if (value <= limit) return;
  ASSERT_LE(value, max_ratio * limit) << "This exceeds the known miss: " << cause;
  GTEST_SKIP() << "Known miss: " << testing::PrintToString(value) << " exceeds "
               << testing::PrintToString(limit) << ", because " << cause;
}

// An expected failure without a measure: unless `is_correct`, the test ends as skipped. The test
// asserts its setup before, and what holds despite the failure afterwards.
inline void check_known_failure(bool is_correct, std::string_view cause) {
  if (!is_correct) GTEST_SKIP() << "Known failure: " << cause;
}

}  // namespace buddy
