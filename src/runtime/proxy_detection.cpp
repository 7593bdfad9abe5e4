#include "runtime/proxy_detection.h"

#include <fnmatch.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

using Words = std::vector<std::string>;

// QEMU has listening sockets for its monitor and its display.
constexpr std::array kClientNames = {"qemu*",   "kvm",     "fio",     "nbdcopy", "nbddump",
                                     "nbdfuse", "nbdinfo", "nbdublk", "nbdsh"};
// These can forward between pipes, or through a connection that they have opened themselves.
constexpr std::array kRelayNames = {"socat*", "nc",    "nc.*",     "ncat",  "netcat",
                                    "ssh",    "sshd*", "stunnel*", "nbdkit"};

bool has_matching_name(const std::string& name, const auto& patterns) {
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

// Empty if the command line does not tell.
std::optional<bool> judge_command_line(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  Words arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  if (arguments.empty()) return true;
  const std::string name = fs::path(arguments[0]).filename();
  // With -persist, which may be abbreviated, another process reconnects.
  if (name == "nbd-client") {
    return std::ranges::any_of(arguments, [](const std::string& argument) {
      return argument.starts_with("-p") || argument.starts_with("--p");
    });
  }
  // nbdsh executes `python3 -m nbd`.
  const bool is_nbdsh = name.starts_with("python") && arguments.size() > 1 &&
                        (arguments[1] == "-mnbd" ||
                         (arguments.size() > 2 && arguments[1] == "-m" && arguments[2] == "nbd"));
  if (is_nbdsh || has_matching_name(name, kClientNames)) return false;
  return has_matching_name(name, kRelayNames) ? std::optional(true) : std::nullopt;
}

// The inodes of the process's sockets by descriptor. Empty if they cannot be read.
std::map<std::string, std::string> list_sockets(pid_t pid) {
  constexpr std::string_view kPrefix = "socket:[";
  std::map<std::string, std::string> sockets;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    const std::string target = fs::read_symlink(entry->path(), error);
    if (!target.starts_with(kPrefix)) continue;
    sockets[entry->path().filename()] =
        target.substr(kPrefix.size(), target.size() - kPrefix.size() - 1);
  }
  return sockets;
}

// Whether one of `inodes` is a Unix stream socket that listens or has been accepted, or their table
// cannot be read. Removes the inodes that it finds.
bool has_unix_server(pid_t pid, std::set<std::string>& inodes) {
  std::ifstream file(fmt::format("/proc/{}/net/unix", pid));
  if (!file.is_open()) return errno != ENOENT;
  for (std::string line; !inodes.empty() && std::getline(file, line);) {
    std::istringstream stream(line);
    const Words fields(std::istream_iterator<std::string>(stream), {});
    // Only those sockets have a path, which follows the inode.
    if (fields.size() > 6 && inodes.erase(fields[6]) != 0 && fields[4] == "0001" &&
        fields.size() > 7) {
      return true;
    }
  }
  return false;
}

// Whether one of `inodes` is a TCP socket of this network namespace that listens or has a remote
// peer, or the kernel does not tell. Unlike /proc/net/tcp, the request omits the connections in
// TIME_WAIT, of which a busy host has so many that they would block the caller for 0.1 s.
// Removes the inodes that it finds. With `only_port`, a local peer on any other port counts too.
bool has_tcp_listener_or_remote(std::set<std::string>& inodes, std::optional<in_port_t> only_port) {
  struct {
    nlmsghdr header;
    inet_diag_req body;
  } request{};
  // This type of request covers IPv4 and IPv6.
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = TCPDIAG_GETSOCK,
                    .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP};
  request.body.idiag_states = ((2U << TCP_CLOSING) - 1) & ~(1U << TCP_TIME_WAIT);
  const FileDescriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel.is_open() || send(kernel.get(), &request, sizeof(request), 0) < 0) return true;
  alignas(nlmsghdr) std::array<char, 32768> buffer{};
  while (true) {
    ssize_t size = recv(kernel.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) return true;
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(header, size);
         header = NLMSG_NEXT(header, size)) {
      if (header->nlmsg_type == NLMSG_ERROR) return true;
      if (header->nlmsg_type == NLMSG_DONE) return *static_cast<int*>(NLMSG_DATA(header)) != 0;
      const auto& entry = *static_cast<inet_diag_msg*>(NLMSG_DATA(header));
      if (inodes.erase(std::to_string(entry.idiag_inode)) != 0 &&
          (entry.idiag_state == TCP_LISTEN || (only_port && entry.id.idiag_dport != *only_port) ||
           !std::ranges::equal(entry.id.idiag_src, entry.id.idiag_dst))) {
        return true;
      }
    }
  }
}

// No table lists a TCP socket that is new or has ended, so only the socket knows its namespace.
bool is_socket_in_own_network(pid_t pid, int descriptor) {
  const auto get_namespace = [](const FileDescriptor& socket) {
    uint64_t cookie = 0;
    socklen_t size = sizeof(cookie);
    return getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie : 0;
  };
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const uint64_t cookie = get_namespace(
      FileDescriptor(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0))));
  return cookie != 0 &&
         cookie == get_namespace(FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)));
}

// For a socket that no table lists.
bool may_be_foreign_stream(pid_t pid, const std::string& descriptor) {
  // Older kernels give every Unix socket the protocol UNIX.
  constexpr std::array kProtocols = {"MPTCP*", "UNIX", "UNIX-STREAM", "AF_VSOCK"};
  std::array<char, 64> name{};
  const std::string path = fmt::format("/proc/{}/fd/{}", pid, descriptor);
  if (getxattr(path.c_str(), "system.sockprotoname", name.data(), name.size() - 1) <= 0)
    return false;
  const std::string protocol = name.data();
  if (protocol.starts_with("TCP")) return !is_socket_in_own_network(pid, std::stoi(descriptor));
  // Any program can inherit such a socket as a standard stream.
  return std::stoi(descriptor) > 2 && has_matching_name(protocol, kProtocols);
}

// Whether one of `inodes` is a stream socket that this process cannot look up. It may be a listener
// of another network namespace.
bool has_unlisted_stream(pid_t pid, const std::set<std::string>& inodes) {
  // Another thread may have closed a socket since the first listing.
  return std::ranges::any_of(list_sockets(pid), [&](const auto& socket) {
    const auto& [descriptor, inode] = socket;
    return inodes.contains(inode) && may_be_foreign_stream(pid, descriptor);
  });
}

bool has_loaded_libnbd(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(file, line);) {
    if (line.find("/libnbd.so") != std::string::npos) return true;
  }
  return false;
}

// Unlike stat, this cannot block on the descriptor's file system.
bool is_pipe(pid_t pid, int descriptor) {
  std::error_code error;
  const std::string target =
      fs::read_symlink(fmt::format("/proc/{}/fd/{}", pid, descriptor), error);
  return target.starts_with("pipe:");
}

}  // namespace

bool may_be_proxy(pid_t pid, in_port_t gateway_port) {
  if (const std::optional<bool> verdict = judge_command_line(pid)) return *verdict;
  const std::map<std::string, std::string> sockets = list_sockets(pid);
  if (sockets.empty()) return true;
  // As under inetd.
  if (sockets.contains("0") && sockets.contains("1") && sockets.at("0") == sockets.at("1")) {
    return true;
  }
  // Clients often have pipes and loopback connections too, but a relay needs no NBD library.
  const bool has_libnbd = has_loaded_libnbd(pid);
  if (!has_libnbd && is_pipe(pid, 0) && is_pipe(pid, 1)) return true;
  const auto only_port = has_libnbd ? std::nullopt : std::optional(gateway_port);
  std::set<std::string> inodes;
  for (const auto& [descriptor, inode] : sockets) inodes.insert(inode);
  if (inodes.size() == 1) return false;
  return has_unix_server(pid, inodes) ||
         (!inodes.empty() &&
          (has_tcp_listener_or_remote(inodes, only_port) || has_unlisted_stream(pid, inodes)));
}

}  // namespace buddy
