#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

// Returns a kIoError such as "cannot open PATH: <errno's description>".
tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path);

// Fails above 1 GiB, so that a device given by mistake cannot exhaust the memory.
Result<std::string> read_file(const std::filesystem::path& path);

// Atomically replaces `path` with a file that only its owner can access, and creates its parent
// directories. Does nothing if it already has this content.
Result<> replace_file(const std::filesystem::path& path, std::string_view content,
                      bool is_durable = false);

// Creates missing parents too. An existing directory keeps its permissions.
Result<> create_private_directory(const std::filesystem::path& path);

}  // namespace buddy
