#pragma once

#include <sys/types.h>

#include <filesystem>

#include "common/result.h"
#include "runtime/file_descriptor.h"

namespace buddy::vhost_user {

// Returns a nonblocking listener, which atomically replaces any file at `path`. It is bound under a
// temporary name with `random_number`, so /proc/net/unix does not reveal `path`.
Result<FileDescriptor> listen_at_path(const std::filesystem::path& path, mode_t mode,
                                      uint64_t random_number);

}  // namespace buddy::vhost_user
