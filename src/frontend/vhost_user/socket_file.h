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

// For all Unix sockets of a gateway's clients.
constexpr mode_t get_socket_mode(bool has_group_access) {
  return has_group_access ? 0660 : 0600;
}

// Whether users other than its owner can read the names of the sockets in `directory`.
bool is_listable_by_others(const std::filesystem::path& directory);

}  // namespace buddy::vhost_user
