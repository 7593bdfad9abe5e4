#include "runtime/proxy_detection.h"

#include <fnmatch.h>
#include <sys/xattr.h>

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

// Whether `is_match` is true for the fields of one of `inodes` in /proc/PID/net/`table`, or that
// file exists and cannot be read. Removes the inodes that it finds. A table can take milliseconds.
bool has_socket(pid_t pid, const char* table, size_t inode_index, std::set<std::string>& inodes,
                bool (*is_match)(const Words&)) {
  std::ifstream file(fmt::format("/proc/{}/net/{}", pid, table));
  if (!file.is_open()) return errno != ENOENT;
  for (std::string line; std::getline(file, line);) {
    std::istringstream stream(line);
    const Words fields(std::istream_iterator<std::string>(stream), {});
    if (fields.size() > inode_index && inodes.erase(fields[inode_index]) != 0 && is_match(fields)) {
      return true;
    }
  }
  return false;
}

// A stream socket has a path only if it listens or has been accepted.
bool is_unix_server(const Words& fields) {
  return fields[4] == "0001" && fields.size() > 7;
}

// A listener's remote port is 0.
bool is_tcp_listener_or_remote(const Words& fields) {
  const auto get_host = [](const std::string& address) {
    return address.substr(0, address.find(':'));
  };
  return fields[2].ends_with(":0000") || get_host(fields[1]) != get_host(fields[2]);
}

bool is_in_own_network(pid_t pid) {
  std::error_code error;
  return fs::equivalent(fmt::format("/proc/{}/ns/net", pid), "/proc/self/ns/net", error);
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
  // The tables also omit a TCP socket whose connection has ended, which a reconnecting client has.
  return protocol.starts_with("TCP") ? !is_in_own_network(pid)
                                     : has_matching_name(protocol, kProtocols);
}

// Whether one of `inodes`, which no table lists, is a stream socket. It may be a listener of
// another network namespace. Any program can inherit such a socket as a standard stream.
bool has_unlisted_stream(pid_t pid, const std::set<std::string>& inodes) {
  // Another thread may have closed a socket since the first listing.
  return std::ranges::any_of(list_sockets(pid), [&](const auto& socket) {
    const auto& [descriptor, inode] = socket;
    return std::stoi(descriptor) > 2 && inodes.contains(inode) &&
           may_be_foreign_stream(pid, descriptor);
  });
}

}  // namespace

bool may_be_proxy(pid_t pid) {
  if (const std::optional<bool> verdict = judge_command_line(pid)) return *verdict;
  const std::map<std::string, std::string> sockets = list_sockets(pid);
  if (sockets.empty()) return true;
  // As under inetd.
  if (sockets.contains("0") && sockets.contains("1") && sockets.at("0") == sockets.at("1")) {
    return true;
  }
  std::set<std::string> inodes;
  for (const auto& [descriptor, inode] : sockets) inodes.insert(inode);
  return inodes.size() > 1 && (has_socket(pid, "unix", 6, inodes, is_unix_server) ||
                               has_socket(pid, "tcp", 9, inodes, is_tcp_listener_or_remote) ||
                               has_socket(pid, "tcp6", 9, inodes, is_tcp_listener_or_remote) ||
                               (!inodes.empty() && has_unlisted_stream(pid, inodes)));
}

}  // namespace buddy
