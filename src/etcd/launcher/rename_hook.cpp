#include "etcd/launcher/rename_hook.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "runtime/daemon_log.h"
#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

constexpr int kChildSocket = STDERR_FILENO + 1;
constexpr int kChildPipeWriter = kChildSocket + 1;

// One byte with one file descriptor, for sendmsg or recvmsg.
class DescriptorMessage {
 public:
  explicit DescriptorMessage(int descriptor = -1) {
    cmsghdr* const entry = CMSG_FIRSTHDR(&header_);
    entry->cmsg_len = CMSG_LEN(sizeof(int));
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(&control_[CMSG_LEN(0)], &descriptor, sizeof(int));
  }
  DescriptorMessage(const DescriptorMessage&) = delete;
  DescriptorMessage& operator=(const DescriptorMessage&) = delete;

  msghdr* get_header() { return &header_; }
  int get_descriptor() const {
    int descriptor = -1;
    std::memcpy(&descriptor, &control_[CMSG_LEN(0)], sizeof(int));
    return descriptor;
  }

 private:
  char payload_ = 0;
  iovec vector_{&payload_, sizeof(payload_)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{.msg_iov = &vector_,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = control_.size()};
};

// Returns the descriptor that receives the suspended system calls. Sets errno on failure.
FileDescriptor install_seccomp_filter() {
  std::array<sock_filter, 5> instructions = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat, 2, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat2, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return FileDescriptor();
  return FileDescriptor(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)));
}

void answer_notifications(int listener, const std::function<Result<>()>& hook) {
  for (;;) {
    seccomp_notif request{};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) {
      if (errno == EINTR || errno == ENOENT) continue;
      return;
    }
    seccomp_notif_resp response{.id = request.id};
    if (hook()) {
      response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    } else {
      response.error = -EIO;
    }
    // Fails if a signal has interrupted the system call, which then restarts.
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

// The parent's end of `socket` is close-on-exec.
void wait_for_exec(int socket) {
  char byte = 0;
  while (read(socket, &byte, 1) < 0 && errno == EINTR) {
  }
}

// Makes the kernel send SIGKILL to this process, also after exec, when the last writer of the pipe
// closes. Sets errno on failure.
bool request_kill_on_close(int pipe_reader) {
  return fcntl(pipe_reader, F_DUPFD, 0) >= 0 &&  // This duplicate is never closed.
         fcntl(pipe_reader, F_SETOWN, getpid()) == 0 &&
         fcntl(pipe_reader, F_SETSIG, SIGKILL) == 0 && fcntl(pipe_reader, F_SETFL, O_ASYNC) == 0;
}

[[noreturn]] void run_child(pid_t parent, int socket, int pipe_writer,
                            const std::function<Result<>()>& hook,
                            const std::function<void()>& after_exec) {
  // A signal to the whole process group must not make the parent's last renames fail.
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal_number, SIG_IGN);
  DescriptorMessage message;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
      recvmsg(socket, message.get_header(), 0) == 1 &&
      dup2(message.get_descriptor(), STDIN_FILENO) >= 0 && dup2(socket, kChildSocket) >= 0 &&
      dup2(pipe_writer, kChildPipeWriter) >= 0) {
    closefrom(kChildPipeWriter + 1);      // The parent's locks must end with the parent.
    install_daemon_log(LogLevel::kInfo);  // fork has not copied the log's thread.
    std::thread([&after_exec] {
      wait_for_exec(kChildSocket);
      after_exec();
    }).detach();
    answer_notifications(STDIN_FILENO, hook);
  }
  _exit(EXIT_FAILURE);
}

}  // namespace

Result<> install_rename_hook(const std::function<Result<>()>& hook,
                             const std::function<void()>& after_exec) {
  const auto make_system_error = [](std::string_view system_call) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot intercept etcd's renames: {}: {}",
                      system_call, describe_errno(errno));
  };
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("socketpair");
  }
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("pipe2");
  const FileDescriptor pipe_reader(pipe_ends[0]);
  // Open until this function returns, so that an earlier exit of the child also raises the signal.
  const FileDescriptor pipe_writer(pipe_ends[1]);
  flush_daemon_log();
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork");
  if (child == 0) {
    parent_socket = FileDescriptor();
    run_child(parent, child_socket.get(), pipe_writer.get(), hook, after_exec);
  }
  const FileDescriptor listener = install_seccomp_filter();
  if (!listener.is_open()) return make_system_error("seccomp with a notification listener");
  if (sendmsg(parent_socket.get(), DescriptorMessage(listener.get()).get_header(), 0) != 1) {
    return make_system_error("sendmsg");
  }
  // This duplicate stays open until exec.
  if (fcntl(parent_socket.get(), F_DUPFD_CLOEXEC, 0) < 0) return make_system_error("fcntl");
  // Last, because the child exits after the failures above, which the caller must still report.
  if (!request_kill_on_close(pipe_reader.get())) return make_system_error("fcntl");
  return {};
}

}  // namespace buddy
