#pragma once

#include <utility>

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

// The error of a checker. Its message starts with the name of the broken property and a colon.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_violation(fmt::format_string<Arguments...> format,
                                                   Arguments&&... arguments) {
  return make_error(ErrorCode::kProtocolViolation, format, std::forward<Arguments>(arguments)...);
}

}  // namespace buddy
