#pragma once

#include <string_view>

#include <fmt/format.h>

#include "common/identifiers.h"

namespace buddy {

// Prints the location and `description` to standard error, then aborts.
[[noreturn]] void fail_check(const char* file, int line, std::string_view description);

}  // namespace buddy

// Invariant checks. They stay enabled in release builds. Bad input gets an Error instead.
#define CHECK(condition)                                   \
  do {                                                     \
    if (!(condition)) [[unlikely]]                         \
      ::buddy::fail_check(__FILE__, __LINE__, #condition); \
  } while (false)

#define BUDDY_CHECK_RELATION(left, relation, right)                                     \
  do {                                                                                  \
    const auto& left_operand = (left);                                                  \
    const auto& right_operand = (right);                                                \
    if (!(left_operand relation right_operand)) [[unlikely]]                            \
      ::buddy::fail_check(__FILE__, __LINE__,                                           \
                          fmt::format("{} ({} and {})", #left " " #relation " " #right, \
                                      left_operand, right_operand));                    \
  } while (false)

#define CHECK_EQ(left, right) BUDDY_CHECK_RELATION(left, ==, right)
#define CHECK_NE(left, right) BUDDY_CHECK_RELATION(left, !=, right)
#define CHECK_LT(left, right) BUDDY_CHECK_RELATION(left, <, right)
#define CHECK_LE(left, right) BUDDY_CHECK_RELATION(left, <=, right)
