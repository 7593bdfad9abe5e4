#pragma once

// Blocking file operations for start-up code and commands. Deterministic code does not use them.

#include <filesystem>
#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

// Returns an error such as "cannot open PATH: <errno's description>".
tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path);

// Makes the creation, removal or renaming of `path` durable.
Result<> sync_parent_directory(const std::string& path);

// Durably creates a directory that only its owner can access, and its parents, unless it exists.
Result<> create_private_directory(const std::string& path);

// Durably creates a file that only its owner can access. Fails if `path` exists.
Result<> create_private_file(const std::string& path, std::string_view content);

// Atomically replaces `path` with a file that only its owner can access, and creates its parent
// directories. Follows symbolic links. Does nothing if it already has this content.
Result<> replace_file(const std::filesystem::path& path, std::string_view content,
                      bool is_durable = false);

// The same, but every user can read the file.
Result<> replace_public_file(const std::filesystem::path& path, std::string_view content);

// The size that one file in `directory` cannot exceed, however large the file system is.
uint64_t find_max_file_bytes(const std::string& directory);

// Fails above 1 GiB, so that a device given by mistake cannot exhaust the memory.
Result<std::string> read_file(const std::string& path);
// Like read_file, but a regular file may have up to `max_bytes`.
Result<std::string> read_large_file(const std::string& path, uint64_t max_bytes);

// Fails if other users can access the file, or if it exceeds 64 KiB.
Result<std::string> read_private_file(const std::string& path);

}  // namespace buddy
