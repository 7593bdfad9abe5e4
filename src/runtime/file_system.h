#pragma once

// Blocking file operations for start-up code. Deterministic code does not use them.

#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

// Makes the creation, removal or renaming of `path` durable.
Result<> sync_parent_directory(const std::string& path);

// Durably creates a directory that only its owner can access, and its parents, unless it exists.
Result<> create_private_directory(const std::string& path);

// Durably creates a file that only its owner can access. Fails if `path` exists.
Result<> create_private_file(const std::string& path, std::string_view content);

// Fails if other users can access the file, or if it exceeds 64 KiB.
Result<std::string> read_private_file(const std::string& path);

}  // namespace buddy
