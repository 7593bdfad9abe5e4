#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include <fmt/format.h>
#include <tl/expected.hpp>

namespace buddy {

// The values travel in administrative replies: append, never renumber.
enum class ErrorCode : uint32_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kFailedPrecondition,
  kOutOfRange,
  kNoSpace,
  kUnavailable,
  kTimeout,
  kUnauthenticated,
  kProtocolViolation,
  kConnectionClosed,
  kIoError,
  kDamaged,
  kAttachedElsewhere,
  kFenced,
  kCancelled,
  // Unlike with kDamaged, an absent copy may still hold the block.
  kDamagedOnReachableCopies,
  // The name now belongs to a later volume, snapshot or attachment than the expected one.
  kNameReused,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Whether the same operation may succeed later without any change by the caller.
constexpr bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kConnectionClosed;
}

constexpr bool is_damage(ErrorCode code) {
  return code == ErrorCode::kDamaged || code == ErrorCode::kDamagedOnReachableCopies;
}

}  // namespace buddy

// Returns from the enclosing function if `expression`, a Result, holds an error.
#define RETURN_IF_ERROR(expression)                             \
  do {                                                          \
    if (auto&& checked_result = (expression); !checked_result)  \
      return tl::unexpected(std::move(checked_result.error())); \
  } while (false)
