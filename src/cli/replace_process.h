#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <string>
#include <vector>

#include "common/result.h"

namespace buddy {

// Executes `arguments`, whose first element is searched in PATH. Returns only on failure.
inline Result<> replace_process(std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  execvp(pointers.front(), pointers.data());
  return make_error(ErrorCode::kNotFound, "cannot run {}: {}", arguments.front(),
                    std::strerror(errno));
}

}  // namespace buddy
