#include "frontend/vhost_user/socket_file.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "runtime/file_system.h"
#include "runtime/socket_address.h"

namespace buddy::vhost_user {
namespace {

constexpr int kBacklog = 16;

}  // namespace

Result<FileDescriptor> listen_at_path(const std::filesystem::path& path, mode_t mode,
                                      uint64_t random_number) {
  const FileDescriptor directory(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) return make_file_error("open", path.parent_path());
  // This fits into sockaddr_un however long `path` is.
  const std::string temporary_path =
      fmt::format("/proc/self/fd/{}/.{:016x}.sock", directory.get(), random_number);
  const SocketAddress address = resolve_address("unix:" + temporary_path).value().front();
  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int has_credentials = 1;  // For find_unix_sender.
  if (listener.is_open() &&
      setsockopt(listener.get(), SOL_SOCKET, SO_PASSCRED, &has_credentials, sizeof(int)) == 0 &&
      bind(listener.get(), address.get(), address.size) == 0 &&
      chmod(temporary_path.c_str(), mode) == 0 && listen(listener.get(), kBacklog) == 0 &&
      rename(temporary_path.c_str(), path.c_str()) == 0) {
    return listener;
  }
  const auto error = make_file_error("listen on", path);
  unlink(temporary_path.c_str());
  return error;
}

bool is_listable_by_others(const std::filesystem::path& directory) {
  struct stat status {};
  return stat(directory.c_str(), &status) == 0 && (status.st_mode & (S_IRGRP | S_IROTH)) != 0;
}

}  // namespace buddy::vhost_user
