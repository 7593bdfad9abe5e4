#include "runtime/socket_listener.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/log.h"
#include "runtime/file_system.h"
#include "runtime/socket_stream.h"

namespace buddy {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// The kernel caps this at net.core.somaxconn.
constexpr int kBacklog = 65535;

}  // namespace

// The state of a listener, which the request in flight keeps alive after the listener is destroyed.
class SocketAcceptor : public std::enable_shared_from_this<SocketAcceptor> {
 public:
  SocketAcceptor(LoopContext& context, std::string address, FileDescriptor socket,
                 Runtime::AcceptHandler on_accept)
      : context_(context),
        address_(std::move(address)),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)),
        retry_timer_(context.timers.create_timer([this] { start_accepting(); })) {}

  void start_accepting() {
    if (is_closed_ || is_released_ || accept_.is_in_flight()) return;
    context_.ring->start(accept_, shared_from_this(), [&](io_uring_sqe* entry) {
      io_uring_prep_multishot_accept(entry, socket_.get(), nullptr, nullptr, SOCK_CLOEXEC);
    });
  }

  bool is_closed() const { return is_closed_; }
  int get_socket() const { return socket_.get(); }

  void release_socket() {
    is_released_ = true;
    context_.ring->cancel(accept_);
  }

  void close() {
    is_closed_ = true;
    retry_timer_->stop();
    if (is_released_) return;
    if (const auto path = get_unix_path(address_)) unlink(path->c_str());
    shutdown(socket_.get(), SHUT_RDWR);  // Frees the port at once.
    context_.ring->cancel(accept_);
  }

 private:
  void finish_accepting(int result) {
    FileDescriptor accepted(result);
    if (is_closed_ || result == -ECANCELED) return;
    if (!accepted.is_open()) {
      log_event(LogLevel::kWarning, "accept_failed", "address={} error=\"{}\"", address_,
                describe_errno(-result));
      return retry_timer_->start(kAcceptRetryDelay);
    }
    on_accept_(create_accepted_stream(context_, std::move(accepted)));
    start_accepting();
  }

  LoopContext& context_;
  const std::string address_;
  FileDescriptor socket_;
  Runtime::AcceptHandler on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_closed_ = false;
  bool is_released_ = false;  // Another process uses the socket.
  RingOperation accept_{[this](const Completion& done) { finish_accepting(done.result); }};
};

namespace {

class SocketListener final : public Listener {
 public:
  explicit SocketListener(std::shared_ptr<SocketAcceptor> acceptor)
      : acceptor_(std::move(acceptor)) {
    acceptor_->start_accepting();
  }
  ~SocketListener() override { acceptor_->close(); }

 private:
  std::shared_ptr<SocketAcceptor> acceptor_;
};

void remove_stale_socket(const std::string& path, const SocketAddress& address) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return;
  const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), address.get(), address.size) != 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
}

// Returns 0 or an errno.
int bind_and_listen(const FileDescriptor& socket, const std::string& address,
                    const SocketAddress& resolved) {
  if (const auto path = get_unix_path(address)) {
    remove_stale_socket(*path, resolved);
    // Linux gives the socket file this mode when it creates it.
    if (fchmod(socket.get(), 0600) != 0) return errno;
    const int has_credentials = 1;  // Accepted sockets inherit it. See identify_unix_sender.
    setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &has_credentials, sizeof(has_credentials));
  }
  if (resolved.get_family() == AF_INET6) {
    const int is_ipv6_only = 0;  // "::" includes IPv4, whatever net.ipv6.bindv6only says.
    setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, sizeof(is_ipv6_only));
  }
  if (bind(socket.get(), resolved.get(), resolved.size) != 0) return errno;
  return listen(socket.get(), kBacklog) == 0 ? 0 : errno;
}

Result<FileDescriptor> bind_socket(Ring& ring, const std::string& address) {
  const Resolution resolution = resolve_address(address);
  if (!resolution) return tl::unexpected(resolution.error());

  FileDescriptor socket;
  int error_number = 0;
  for (const SocketAddress& resolved : *resolution) {
    retry_until_released(ring, [&] {
      socket = create_socket(resolved.get_family());
      error_number = socket.is_open() ? bind_and_listen(socket, address, resolved) : errno;
      return error_number != EADDRINUSE;
    });
    if (error_number != EADDRNOTAVAIL && error_number != EAFNOSUPPORT) break;
  }
  if (error_number == EAFNOSUPPORT && address.starts_with("[::]:")) {
    return bind_socket(ring, join_address("0.0.0.0", parse_host_and_port(address).value().port));
  }
  if (error_number != 0) {
    return make_error(error_number == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kIoError,
                      "cannot listen on {}: {}", address, describe_errno(error_number));
  }
  return socket;
}

}  // namespace

std::string get_listener_key(const std::string& address) {
  const std::optional<std::string> path = get_unix_path(address);
  if (!path) return address;
  std::error_code error;
  const std::filesystem::path canonical = std::filesystem::weakly_canonical(*path, error);
  return error ? address : "unix:" + canonical.string();
}

Result<std::unique_ptr<Listener>> ListenerTable::create_listener(LoopContext& context,
                                                                 const std::string& address,
                                                                 Runtime::AcceptHandler on_accept) {
  const std::string key = get_listener_key(address);
  auto inherited = inherited_sockets_.extract(key);
  Result<FileDescriptor> socket =
      inherited ? std::move(inherited.mapped()) : bind_socket(*context.ring, address);
  RETURN_IF_ERROR(socket);
  const auto acceptor =
      std::make_shared<SocketAcceptor>(context, address, std::move(*socket), std::move(on_accept));
  std::erase_if(acceptors_, [](const auto& entry) { return entry.second.expired(); });
  acceptors_.emplace(key, acceptor);
  return std::make_unique<SocketListener>(acceptor);
}

Result<ListenerSockets> ListenerTable::duplicate_sockets() const {
  ListenerSockets sockets;
  for (const auto& [key, entry] : acceptors_) {
    const std::shared_ptr<SocketAcceptor> acceptor = entry.lock();
    if (acceptor == nullptr || acceptor->is_closed()) continue;
    sockets[key] = FileDescriptor(fcntl(acceptor->get_socket(), F_DUPFD_CLOEXEC, 0));
    if (!sockets[key].is_open()) return make_file_error("duplicate the socket of", key);
  }
  return sockets;
}

void ListenerTable::release_sockets() {
  for (const auto& [key, entry] : std::exchange(acceptors_, {})) {
    if (const std::shared_ptr<SocketAcceptor> acceptor = entry.lock()) acceptor->release_socket();
  }
}

}  // namespace buddy
