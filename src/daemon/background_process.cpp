#include "daemon/background_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

// Set in a daemon that must close kReadyDescriptor, the write end of a pipe, once it has started.
constexpr const char* kReadyVariable = "BUDDY_CLOSE_WHEN_READY";
constexpr int kReadyDescriptor = 3;
constexpr Duration kReadyTimeout = 60s;
constexpr Duration kPollInterval = 20ms;

// The write end of the pipe from which the parent of detach_when_ready reads.
int detach_descriptor = -1;

Result<> redirect_descriptor(int descriptor, const std::filesystem::path& path, int flags) {
  const FileDescriptor file(open(path.c_str(), flags, 0600));
  if (!file.is_open() || dup2(file.get(), descriptor) < 0) return make_file_error("open", path);
  return {};
}

Result<> enter_network_namespace(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || setns(file.get(), CLONE_NEWNET) != 0) {
    return make_file_error("enter the network namespace", path);
  }
  return {};
}

// The descriptor stays open across exec, until the process exits.
Result<> acquire_lock(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT, 0600);
  struct flock lock = {.l_type = F_WRLCK};
  if (descriptor < 0 || fcntl(descriptor, F_SETLK, &lock) != 0)
    return make_file_error("lock", path);
  return {};
}

void raise_priority() {
  constexpr int kNiceValue = -10;
  if (setpriority(PRIO_PROCESS, 0, kNiceValue) != 0) return;
  // With automatic grouping, a process competes through its session's value instead of its own.
  std::ofstream("/proc/self/autogroup") << kNiceValue;
}

// Detaches from the caller's terminal, signal settings and descriptors. Returns only on failure.
Result<> execute_daemon(const LaunchRequest& request, int ready_pipe) {
  const std::string program = request.executable;
  setsid();
  if (request.is_prioritized) raise_priority();
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);

  dup2(ready_pipe, kReadyDescriptor);
  fcntl(kReadyDescriptor, F_SETFD, request.is_readiness_reported ? 0 : FD_CLOEXEC);
  closefrom(kReadyDescriptor + 1);
  if (request.is_readiness_reported) setenv(kReadyVariable, "1", 1);
  RETURN_IF_ERROR(
      redirect_descriptor(STDERR_FILENO, request.log_path, O_WRONLY | O_CREAT | O_APPEND));
  dup2(STDERR_FILENO, STDOUT_FILENO);
  RETURN_IF_ERROR(redirect_descriptor(STDIN_FILENO, "/dev/null", O_RDONLY));
  RETURN_IF_ERROR(acquire_lock(request.lock_path));
  if (!request.network_namespace_path.empty()) {
    RETURN_IF_ERROR(enter_network_namespace(request.network_namespace_path));
  }
  if (chdir("/") != 0) return make_file_error("enter", "/");

  std::vector<const char*> arguments = {program.c_str()};
  for (const std::string& argument : request.arguments) arguments.push_back(argument.c_str());
  arguments.push_back(nullptr);
  execv(program.c_str(), const_cast<char* const*>(arguments.data()));
  return make_file_error("execute", program);
}

// Whether the process has a pending SIGKILL, or has begun to exit for another reason.
bool is_exiting(pid_t pid) {
  const auto status = read_file(fmt::format("/proc/{}/status", pid));
  if (!status) return true;
  constexpr std::string_view kPendingField = "ShdPnd:";
  const size_t index = status->find(kPendingField);
  const uint64_t pending_signals =
      index == std::string::npos
          ? 0
          : std::strtoull(&(*status)[index + kPendingField.size()], nullptr, 16);
  // The kernel omits the memory fields once the address space has been released.
  return (pending_signals >> (SIGKILL - 1) & 1) != 0 ||
         status->find("VmSize:") == std::string::npos;
}

// The protocol of sd_notify(3).
void notify_service_manager(std::string_view message) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable != nullptr ? variable : "";
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) return;
  std::ranges::copy(path, std::begin(address.sun_path));
  if (path.front() == '@') address.sun_path[0] = '\0';
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), message.data(), message.size(), 0, reinterpret_cast<sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path.size());
}

}  // namespace

Result<> launch_processes(const std::vector<LaunchRequest>& requests) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_file_error("create", "a pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  std::fflush(nullptr);
  for (const LaunchRequest& request : requests) {
    const pid_t pid = fork();
    if (pid < 0) return make_file_error("fork", request.executable);
    if (pid > 0) continue;
    fmt::print(stderr, "error: {}\n", execute_daemon(request, write_end.get()).error().message);
    _exit(EXIT_FAILURE);
  }
  write_end = FileDescriptor();
  pollfd hang_up = {.fd = read_end.get(), .events = POLLIN};
  poll(&hang_up, 1, kReadyTimeout / 1ms);
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
  return {};
}

Result<> detach_when_ready() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_file_error("create", "a pipe");
  const FileDescriptor read_end(ends[0]);
  const pid_t pid = fork();
  if (pid < 0) return make_file_error("fork", "this process");
  if (pid == 0) {
    // Forks again, so that systemd adopts the daemon before notify_main_process. If the main
    // process was not its child then, systemd stops it with SIGKILL right after SIGTERM.
    const pid_t intermediate_pid = setsid();
    const pid_t daemon_pid = fork();
    if (daemon_pid < 0) return make_file_error("fork", "this process");
    if (daemon_pid > 0) _exit(EXIT_SUCCESS);
    while (getppid() == intermediate_pid) std::this_thread::sleep_for(1ms);
    detach_descriptor = ends[1];
    return {};
  }
  close(ends[1]);
  waitpid(pid, nullptr, 0);
  char byte = 0;
  _exit(read(read_end.get(), &byte, 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

void notify_ready() {
  notify_service_manager("READY=1");
  if (std::getenv(kReadyVariable) != nullptr) close(kReadyDescriptor);
  const FileDescriptor detach_pipe(std::exchange(detach_descriptor, -1));
  if (detach_pipe.is_open()) std::ignore = write(detach_pipe.get(), "", 1);
}

void notify_main_process() {
  notify_service_manager(fmt::format("MAINPID={}", getpid()));
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_path) {
  const FileDescriptor file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0) return std::nullopt;
  // The pid is 0 for a holder in another PID namespace, which cannot be signalled from here.
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

std::optional<pid_t> find_running_process(const std::filesystem::path& lock_path) {
  const auto pid = find_lock_holder(lock_path);
  return pid && !is_exiting(*pid) ? pid : std::nullopt;
}

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace buddy
