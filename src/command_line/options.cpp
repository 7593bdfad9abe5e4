#include "command_line/options.h"

#include <cstdlib>

namespace buddy {

Result<std::string> expand_home_directory(const std::string& path) {
  if (!path.starts_with('~')) return path;
  const char* home = std::getenv("HOME");
  if (home != nullptr && *home != '\0' && (path.size() == 1 || path[1] == '/'))
    return home + path.substr(1);
  return make_error(ErrorCode::kInvalidArgument, "cannot expand '{}': give the absolute path",
                    path);
}

}  // namespace buddy
