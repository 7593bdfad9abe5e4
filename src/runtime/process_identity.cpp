#include "runtime/process_identity.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <ranges>
#include <sstream>

#include "common/checksum.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"
#include "runtime/loop_context.h"

namespace buddy {
namespace {

// Bounds the time for which a long command line blocks the loop.
constexpr size_t kMaxProcFileBytes = 256 * kKiB;
// PF_FORKNOEXEC, which the kernel's headers do not export.
constexpr unsigned kForkedWithoutExecFlag = 0x40;
constexpr Duration kWatchRetryInterval = 1s;

// Fails with kNotFound if the file is absent or hidden, and with kIoError after a transient error.
Result<std::string> read_proc_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 4 * kKiB> chunk{};
  ssize_t size = -1;
  while (file.is_open() && content.size() < kMaxProcFileBytes &&
         (size = read(file.get(), chunk.data(), chunk.size())) > 0) {
    content.append(chunk.data(), size);
  }
  if (size >= 0) return content;
  const bool is_absent = errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EPERM;
  return make_error(is_absent ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot read {}: {}",
                    path, describe_errno(errno));
}

uint32_t hash_boot_id(const std::string& boot_id) {
  return static_cast<uint32_t>(compute_checksum(std::as_bytes(std::span(boot_id)))) | 1;
}

// The identity that this process gives to every process, without a pid.
Result<ProcessId> get_observer() {
  thread_local std::optional<ProcessId> observer;
  if (observer) return *observer;
  const Result<std::string> text = read_proc_file("/proc/sys/kernel/random/boot_id");
  RETURN_IF_ERROR(text);
  const std::string boot_id = text->substr(0, text->find('\n'));
  struct stat status {};
  if (stat("/proc/self/ns/pid", &status) != 0) {
    return make_file_error("examine", "/proc/self/ns/pid");
  }
  observer = {hash_boot_id(boot_id), static_cast<uint32_t>(status.st_ino)};
  return *observer;
}

struct ProcessStatus {
  ProcessId id;
  pid_t parent = 0;
  unsigned flags = 0;
};

Result<ProcessStatus> read_status(pid_t pid) {
  const Result<ProcessId> observer = get_observer();
  RETURN_IF_ERROR(observer);
  const Result<std::string> text = read_proc_file(fmt::format("/proc/{}/stat", pid));
  RETURN_IF_ERROR(text);
  ProcessStatus status{*observer};
  status.id.pid = pid;
  // proc(5) numbers the fields from 1, and the second ends with the last parenthesis.
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  const auto skip_fields = [&fields](int count) -> std::istream& {
    for (std::string field; count > 0; --count) fields >> field;
    return fields;
  };
  skip_fields(1) >> status.parent;           // Field 4.
  skip_fields(4) >> status.flags;            // Field 9.
  skip_fields(12) >> status.id.start_ticks;  // Field 22.
  if (!fields) return make_error(ErrorCode::kIoError, "/proc/{}/stat is incomplete", pid);
  return status;
}

Result<PeerIdentity> read_identity(pid_t pid) {
  const Result<ProcessStatus> status = read_status(pid);
  RETURN_IF_ERROR(status);
  const Result<std::string> command_line = read_proc_file(fmt::format("/proc/{}/cmdline", pid));
  RETURN_IF_ERROR(command_line);
  if (command_line->empty()) return make_error(ErrorCode::kIoError, "pid {} is exiting", pid);
  PeerIdentity peer{.description = fmt::format("pid {}", pid), .process = status->id};
  for (const auto& argument : std::views::split(*command_line, '\0')) {
    peer.arguments.emplace_back(argument.begin(), argument.end());
  }
  if ((status->flags & kForkedWithoutExecFlag) != 0) {
    const Result<ProcessStatus> parent = read_status(status->parent);
    if (parent) peer.forking_parent = parent->id;
    if (!parent && parent.error().code != ErrorCode::kNotFound) RETURN_IF_ERROR(parent);
  }
  return peer;
}

FileDescriptor open_pidfd(const ProcessId& process) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
}

// The request in flight keeps it alive after the watch is destroyed.
struct ExitPoll {
  FileDescriptor pidfd;
  std::function<void()> on_exit;
  RingOperation operation{[this](const Completion&) {
    if (const auto callback = std::exchange(on_exit, nullptr)) callback();
  }};
};

class PidfdWatch final : public ProcessWatch {
 public:
  PidfdWatch(LoopContext& context, const ProcessId& process, std::function<void()> on_exit)
      : ring_(*context.ring), timer_(context.timers.create_timer(on_exit)) {
    poll_->pidfd = open_pidfd(process);
    const ProcessState state = get_process_state(process);
    if (state == ProcessState::kEnded) {
      timer_->start(0s);
    } else if (!poll_->pidfd.is_open()) {
      timer_->start(kWatchRetryInterval);
    } else {
      // The delay keeps a caller that cannot prove the exit from spinning.
      poll_->on_exit = [this, process] {
        timer_->start(get_process_state(process) == ProcessState::kEnded ? 0s
                                                                         : kWatchRetryInterval);
      };
      ring_.start(poll_->operation, poll_, [&](io_uring_sqe* entry) {
        io_uring_prep_poll_add(entry, poll_->pidfd.get(), POLLIN);
      });
    }
  }
  ~PidfdWatch() override {
    poll_->on_exit = nullptr;
    ring_.cancel(poll_->operation);
  }

 private:
  Ring& ring_;
  const std::shared_ptr<ExitPoll> poll_ = std::make_shared<ExitPoll>();
  const std::unique_ptr<Timer> timer_;
};

}  // namespace

pid_t find_unix_sender(int socket) {
  std::byte first_byte{};
  iovec vector{&first_byte, 1};
  // The credentials come first, and leave no room for a passed descriptor.
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const bool has_bytes = recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT) > 0;
  const int disabled = 0;
  setsockopt(socket, SOL_SOCKET, SO_PASSCRED, &disabled, sizeof(disabled));
  const cmsghdr* entry = has_bytes ? CMSG_FIRSTHDR(&message) : nullptr;
  if (entry == nullptr || entry->cmsg_type != SCM_CREDENTIALS) return 0;
  ucred credentials{};
  std::memcpy(&credentials, CMSG_DATA(entry), sizeof(credentials));
  return credentials.pid;
}

Result<PeerIdentity> inspect_process(pid_t pid) {
  if (pid == 0) return PeerIdentity{.description = "a process in another pid namespace"};
  Result<PeerIdentity> peer = read_identity(pid);
  const bool is_hidden =
      !peer && peer.error().code == ErrorCode::kNotFound && (kill(pid, 0) == 0 || errno == EPERM);
  if (!is_hidden) return peer;
  return PeerIdentity{.description = fmt::format("pid {}, which /proc hides", pid)};
}

std::optional<ProcessId> make_process_id(const std::string& boot_id, uint32_t pid,
                                         uint64_t start_ticks) {
  const Result<ProcessId> observer = get_observer();
  if (!observer) return std::nullopt;
  return ProcessId{hash_boot_id(boot_id), observer->pid_namespace, pid, start_ticks};
}

ProcessState get_process_state(const ProcessId& process) {
  const Result<ProcessId> observer = get_observer();
  if (!observer || process.boot_hash == 0) return ProcessState::kUnknown;
  if (process.boot_hash != observer->boot_hash) return ProcessState::kOtherBoot;
  if (process.pid == 0 || process.pid_namespace != observer->pid_namespace) {
    return ProcessState::kUnknown;
  }
  const FileDescriptor pidfd = open_pidfd(process);
  if (!pidfd.is_open() && errno == ESRCH) return ProcessState::kEnded;
  pollfd exit_event{.fd = pidfd.get(), .events = POLLIN};
  if (poll(&exit_event, 1, 0) > 0) return ProcessState::kEnded;
  // Another process or thread may have the pid by now.
  const Result<ProcessStatus> status = read_status(static_cast<pid_t>(process.pid));
  if (!status || process.start_ticks == 0) return ProcessState::kUnknown;
  return status->id == process ? ProcessState::kRunning : ProcessState::kEnded;
}

std::unique_ptr<ProcessWatch> watch_process(LoopContext& context, const ProcessId& process,
                                            std::function<void()> on_exit) {
  const Result<ProcessId> observer = get_observer();
  if (observer && (process.pid == 0 || process.pid_namespace != observer->pid_namespace)) {
    return nullptr;
  }
  return std::make_unique<PidfdWatch>(context, process, std::move(on_exit));
}

std::string describe_own_process() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  const std::string name = read_proc_file("/proc/self/comm").value_or("");
  return fmt::format("{} (pid {}) on {}", name.substr(0, name.find('\n')), getpid(), host.data());
}

}  // namespace buddy
