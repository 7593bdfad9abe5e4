#include "runtime/process_identity.h"

#include <fcntl.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>

#include "common/checksum.h"
#include "runtime/file_descriptor.h"
#include "runtime/proxy_detection.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr int kStateField = 1;
constexpr int kParentField = 2;
constexpr int kFlagsField = 7;
constexpr int kThreadCountField = 18;
constexpr int kStartTimeField = 20;
// A session record has no room for a second whole boot identifier.
constexpr size_t kMaxParentIdBytes = 40;
// The parent_id of a process that may be a proxy. No process has it.
constexpr auto kProxyParentId = "unknown";
// PF_FORKNOEXEC, SO_PASSPIDFD, SCM_PIDFD and PID_FS_MAGIC, which Debian 12's headers lack.
constexpr unsigned kForkedWithoutExecFlag = 0x40;
constexpr int kPassPidfdOption = 76;
constexpr int kPidfdMessageType = 4;
constexpr int kPidFileSystemMagic = 0x50494446;

// Set if opening a file has failed for lack of descriptors, which any thread can cause at any time.
thread_local bool has_lacked_descriptor = false;

void record_open_error(int error_number) {
  has_lacked_descriptor |= error_number == EMFILE || error_number == ENFILE;
}

// Without /proc, a known process looks like another one.
template <typename Value, typename Function>
Value inspect_processes(Value value_without_descriptors, Function function) {
  has_lacked_descriptor = false;
  Value value = function();
  return has_lacked_descriptor ? value_without_descriptors : value;
}

std::ifstream open_text_file(const std::string& path) {
  std::ifstream file(path);
  if (!file.is_open()) record_open_error(errno);
  return file;
}

// Empty if the file cannot be read.
std::string read_first_line(const std::string& path) {
  std::string line;
  std::ifstream file = open_text_file(path);
  std::getline(file, line);
  return line;
}

// A field of /proc/PID/stat, counted from 1 after the command name. Empty if /proc hides it.
std::string read_status_field(pid_t pid, int field_number) {
  const std::string status = read_first_line(fmt::format("/proc/{}/stat", pid));
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string field;
  for (int index = 0; index < field_number; ++index) fields >> field;
  return field;
}

// 0 unless `text` starts with a number.
pid_t parse_pid(const std::string& text) {
  pid_t pid = 0;
  std::from_chars(text.data(), text.data() + text.size(), pid);
  return pid;
}

const std::string& get_boot_id() {
  thread_local std::string boot_id;
  if (boot_id.empty()) boot_id = read_first_line("/proc/sys/kernel/random/boot_id");
  return boot_id;
}

// The start time and the boot distinguish processes with the same pid.
std::string make_process_id(pid_t pid) {
  return fmt::format("{}/{}/{}", pid, read_status_field(pid, kStartTimeField), get_boot_id());
}

std::string read_command_name(pid_t pid) {
  return read_first_line(fmt::format("/proc/{}/comm", pid));
}

// The running process of which `pid` is a forked copy, or 0. A daemon's parent has exited.
pid_t find_forking_parent(pid_t pid) {
  const auto flags = std::strtoul(read_status_field(pid, kFlagsField).c_str(), nullptr, 10);
  if ((flags & kForkedWithoutExecFlag) == 0) return 0;
  const pid_t parent = parse_pid(read_status_field(pid, kParentField));
  return read_command_name(parent) == read_command_name(pid) ? parent : 0;
}

std::string describe_process(pid_t pid) {
  return fmt::format("{} (pid {})", read_command_name(pid), pid);
}

// Empty unless the kernel gives each process of a boot its own inode.
std::optional<ino_t> find_process_inode(int pidfd) {
  struct statfs file_system {};
  struct stat status {};
  const bool is_unique = fstatfs(pidfd, &file_system) == 0 &&
                         file_system.f_type == kPidFileSystemMagic && fstat(pidfd, &status) == 0;
  return is_unique ? std::optional(status.st_ino) : std::nullopt;
}

// 0 if it is unknown, here and in read_start_ticks.
uint32_t read_pidfd_inode(pid_t pid) {
  const FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  return static_cast<uint32_t>(find_process_inode(pidfd.get()).value_or(0));
}

uint64_t read_start_ticks(pid_t pid) {
  return std::strtoull(read_status_field(pid, kStartTimeField).c_str(), nullptr, 10);
}

bool has_process_exited(pid_t pid) {
  return (kill(pid, 0) != 0 && errno != EPERM) ||
         (read_status_field(pid, kStateField) == "Z" &&
          read_status_field(pid, kThreadCountField) == "1");
}

uint32_t get_own_namespace(std::string_view type) {
  struct stat status {};
  stat(fmt::format("/proc/self/ns/{}", type).c_str(), &status);
  return static_cast<uint32_t>(status.st_ino);
}

uint32_t get_boot_hash() {
  return static_cast<uint32_t>(compute_checksum(std::as_bytes(std::span(get_boot_id())))) | 1;
}

// For a peer whose process is unknown.
PeerOrigin make_origin() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const auto ticks_per_second = static_cast<uint64_t>(sysconf(_SC_CLK_TCK));
  return {.boot_hash = get_boot_hash(),
          .network_namespace = get_own_namespace("net"),
          .observation_ticks =
              time.tv_sec * ticks_per_second + time.tv_nsec * ticks_per_second / std::nano::den};
}

PeerIdentity identify_process(pid_t pid, in_port_t gateway_port = 0) {
  PeerIdentity peer{.id = make_process_id(pid),
                    .description = describe_process(pid),
                    .is_process = true,
                    .origin = make_origin()};
  peer.origin.pid = pid;
  peer.origin.pid_namespace = get_own_namespace("pid");
  peer.origin.pidfd_inode = read_pidfd_inode(pid);
  peer.origin.start_ticks = read_start_ticks(pid);
  if (may_be_proxy(pid, gateway_port)) {
    peer.parent_id = kProxyParentId;
  } else if (const pid_t parent = find_forking_parent(pid)) {
    peer.parent_id = make_process_id(parent).substr(0, kMaxParentIdBytes);
  }
  return peer;
}

void copy_endpoint(const SocketAddress& address, void* host, __be16& port) {
  if (address.get_family() == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
    std::memcpy(host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    port = ipv4.sin_port;
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
    std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    port = ipv6.sin6_port;
  }
}

// The connection's other socket, if that is in this network namespace.
std::optional<inet_diag_msg> find_peer_socket(const SocketAddress& own, const SocketAddress& peer) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = static_cast<uint8_t>(peer.get_family());
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  copy_endpoint(peer, id.idiag_src, id.idiag_sport);
  copy_endpoint(own, id.idiag_dst, id.idiag_dport);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel.is_open()) record_open_error(errno);
  const bool is_found = kernel.is_open() && send(kernel.get(), &request, sizeof(request), 0) > 0 &&
                        recv(kernel.get(), &reply, sizeof(reply), MSG_DONTWAIT) == sizeof(reply) &&
                        reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // Without a connection of these addresses, the kernel describes a listener on the peer's port.
  if (!is_found || reply.body.id.idiag_dport != id.idiag_dport) return std::nullopt;
  return reply.body;
}

// Of find_peer_socket. 0 if there is none, or this process cannot inspect those of its user.
uint32_t find_peer_inode(const SocketAddress& own, const SocketAddress& peer) {
  const std::optional<inet_diag_msg> found = find_peer_socket(own, peer);
  return found && (geteuid() == 0 || geteuid() == found->idiag_uid) ? found->idiag_inode : 0;
}

bool has_descriptor(pid_t pid, const fs::path& target) {
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    if (fs::read_symlink(entry->path(), error) == target) return true;
  }
  record_open_error(error.value());
  return false;
}

// Linux can only be searched for this, which blocks the caller. The most recently started processes
// come first, because they are the likeliest, and because a descriptor is passed to a newer
// process.
std::optional<pid_t> find_socket_owner(uint32_t inode) {
  const fs::path target = fmt::format("socket:[{}]", inode);
  std::vector<pid_t> pids;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    if (const pid_t pid = parse_pid(entry->path().filename())) pids.push_back(pid);
  }
  record_open_error(error.value());
  const pid_t last_pid = parse_pid(read_first_line("/proc/sys/kernel/ns_last_pid"));
  std::ranges::sort(pids, {}, [&](pid_t pid) { return static_cast<uint32_t>(last_pid - pid); });
  const auto found =
      std::ranges::find_if(pids, [&](pid_t pid) { return has_descriptor(pid, target); });
  if (found == pids.end()) return std::nullopt;
  // A child that has just been forked has its parent's descriptors.
  pid_t owner = *found;
  for (pid_t pid = owner; has_descriptor(pid, target); pid = find_forking_parent(pid)) owner = pid;
  return owner;
}

PeerIdentity find_unix_sender(int socket) {
  const auto set_option = [socket](int name, int value) {
    setsockopt(socket, SOL_SOCKET, name, &value, sizeof(value));
  };
  std::byte first_byte{};
  iovec vector{&first_byte, 1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred)) + CMSG_LEN(sizeof(int))>
      control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  set_option(kPassPidfdOption, 1);
  const bool has_bytes = recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC) > 0;
  set_option(kPassPidfdOption, 0);
  set_option(SO_PASSCRED, 0);
  if (!has_bytes) return {};

  ucred credentials{};
  int descriptor = -1;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&message); entry != nullptr;
       entry = CMSG_NXTHDR(&message, entry)) {
    // If the kernel cannot create the pidfd, it passes a negated error number.
    if (entry->cmsg_type == SCM_CREDENTIALS) {
      std::memcpy(&credentials, CMSG_DATA(entry), sizeof(credentials));
    } else if (entry->cmsg_type == kPidfdMessageType || entry->cmsg_type == SCM_RIGHTS) {
      std::memcpy(&descriptor, CMSG_DATA(entry), sizeof(descriptor));
    }
  }
  const FileDescriptor pidfd(std::max(descriptor, -1));
  // A process outside this pid namespace has the pid 0.
  if (credentials.pid > 0) return identify_process(credentials.pid);
  record_open_error(-descriptor);
  const std::string user = fmt::format("{}{}", kHiddenProcessPrefix, credentials.uid);
  const std::optional<ino_t> inode = find_process_inode(pidfd.get());
  PeerOrigin origin = make_origin();
  if (!inode) return {.id = user, .description = user, .origin = origin};
  origin.pidfd_inode = static_cast<uint32_t>(*inode);
  return {.id = fmt::format("{}/{}/{}", user, *inode, get_boot_id()),
          .description = fmt::format("a process of {} in another pid namespace", user),
          .is_process = true,
          .origin = origin};
}

PeerIdentity find_tcp_peer(int socket) {
  const SocketAddress own = get_own_address(socket);
  const SocketAddress peer = get_peer_address(socket);
  const bool is_local = is_local_address(peer) || have_same_host(own, peer);
  if (const uint32_t inode = is_local ? find_peer_inode(own, peer) : 0) {
    in6_addr own_host{};
    in_port_t own_port = 0;
    copy_endpoint(own, &own_host, own_port);
    if (const auto pid = find_socket_owner(inode)) return identify_process(*pid, own_port);
  }
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(peer.get(), peer.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  const std::string name = fmt::format("address {}", host.data());
  PeerOrigin origin = make_origin();
  origin.is_remote = is_local ? 0 : 1;
  return {.id = name, .description = name, .origin = origin};
}

}  // namespace

PeerIdentity identify_unix_sender(int socket) {
  return inspect_processes(PeerIdentity(), [&] { return find_unix_sender(socket); });
}

PeerIdentity identify_tcp_peer(int socket) {
  return inspect_processes(PeerIdentity(), [&] { return find_tcp_peer(socket); });
}

bool has_local_tcp_peer_closed(int socket) {
  const SocketAddress peer = get_peer_address(socket);
  if (peer.get_family() != AF_INET && peer.get_family() != AF_INET6) return false;
  const std::optional<inet_diag_msg> found = find_peer_socket(get_own_address(socket), peer);
  return found && found->idiag_state != TCP_ESTABLISHED;
}

ProcessState get_process_state_by_id(const std::string& id) {
  return inspect_processes(ProcessState::kUnknown, [&] {
    const pid_t pid = parse_pid(id);
    // Only a reboot is known to end a process of another pid namespace.
    if (pid == 0)
      return id.ends_with(get_boot_id()) ? ProcessState::kUnknown : ProcessState::kEnded;
    if (has_process_exited(pid) || !make_process_id(pid).starts_with(id)) {
      return ProcessState::kEnded;
    }
    // Without a start time, `id` also matches a later process with that pid.
    return read_start_ticks(pid) != 0 ? ProcessState::kRunning : ProcessState::kUnknown;
  });
}

ProcessState get_process_state(const PeerOrigin& origin) {
  return inspect_processes(ProcessState::kUnknown, [&] {
    if (origin.boot_hash == 0) return ProcessState::kUnknown;
    if (origin.boot_hash != get_boot_hash()) return ProcessState::kEnded;
    const auto pid = static_cast<pid_t>(origin.pid);
    if (pid <= 0 || origin.pid_namespace != get_own_namespace("pid")) return ProcessState::kUnknown;
    if (has_process_exited(pid)) return ProcessState::kEnded;
    // Another process may have the pid by now.
    PeerOrigin current = make_origin();
    current.pidfd_inode = read_pidfd_inode(pid);
    current.start_ticks = read_start_ticks(pid);
    if (!may_be_same_process(origin, current)) return ProcessState::kEnded;
    return is_same_process(origin, current) || current.start_ticks != 0 ? ProcessState::kRunning
                                                                        : ProcessState::kUnknown;
  });
}

std::string describe_own_process() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{} on {}", describe_process(getpid()), host.data());
}

}  // namespace buddy
