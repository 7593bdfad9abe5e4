#include "runtime/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <climits>

#include "runtime/host_cache.h"
#include "runtime/process_identity.h"
#include "runtime/send_queue.h"
#include "runtime/tcp_traffic.h"

namespace buddy {
namespace {

// Keeps a backlog in the process, where urgent frames can overtake it.
constexpr int kMaxKernelUnsentBytes = 256 * kKiB;
// The default, 208 KiB, makes a 1 MiB reply take five wake-ups. net.core.wmem_max caps this.
constexpr int kUnixSendBufferBytes = kMiB;
// A last resort that frees connections to vanished hosts. The protocols notice much sooner.
constexpr int kUnresponsiveTimeoutSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 20;
// Of an outgoing connection to a host name; see is_address_reassigned.
constexpr Duration kAddressCheckInterval = 2s;
// A destination of this size ends the multishot receive, which would fill the pool with its bytes.
constexpr size_t kMinDirectReceiveBytes = 64 * kKiB;
// The multishot receive resumes after this many receives without a destination.
constexpr int kSingleReceiveCount = 4;
// Received with the end of a destination, so that the next message's header needs no extra receive.
constexpr size_t kLookaheadBytes = 512;
// Larger sends often exceed the socket's free space, and would then need a second request.
constexpr size_t kMaxNonblockingSendBytes = 32 * kKiB;
// Linux delays an acknowledgement by 40 ms. Once that timer has expired, it acknowledges at once.
constexpr Duration kMinRenewalGap = 30ms;
// After a longer gap, the next send is unlikely to follow in time to carry an acknowledgement.
constexpr Duration kMaxRenewalGap = 250ms;
// DSCP 1, above the two bits of congestion notification.
constexpr int kLowerEffortTrafficClass = 1 << 2;

void set_socket_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

// Whether this is a Unix socket whose messages carry their sender.
bool has_credentials(int socket) {
  int value = 0;
  socklen_t size = sizeof(value);
  return getsockopt(socket, SOL_SOCKET, SO_PASSCRED, &value, &size) == 0 && value != 0;
}

// Within a host there is no congestion, and pacing as in BBR costs a timer interrupt per segment.
// Reno is the one algorithm that every process may select.
void disable_pacing_within_host(int socket) {
  constexpr std::string_view kAlgorithm = "reno";
  const SocketAddress peer = get_peer_address(socket);
  if (is_local_address(peer) || have_same_host(peer, get_own_address(socket))) {
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  }
}

// The memory of a receive that bypasses the pool.
struct DirectReceive {
  explicit DirectReceive(Buffer buffer) : destination(std::move(buffer)) {}

  Buffer destination;
  std::array<std::byte, kLookaheadBytes> lookahead{};
  std::array<iovec, 2> vectors{
      {{destination.data(), destination.size()}, {lookahead.data(), lookahead.size()}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
};

// The state of a stream, which requests in flight keep alive after the stream is destroyed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(LoopContext& context, std::string peer_name)
      : context_(context),
        peer_name_(std::move(peer_name)),
        send_timer_(context.send_timers.create_timer([this] { start_sending(); })) {}

  void adopt_socket(FileDescriptor socket) {
    socket_ = std::move(socket);
    state_ = State::kConnected;
    is_sender_unknown_ = has_credentials(socket_.get());
  }

  void connect(const Resolution& resolution) {
    if (state_ == State::kClosed) return;
    if (!resolution) return fail(resolution.error());
    addresses_ = *resolution;
    start_connecting();
  }

  void set_handlers(Stream::Handlers handlers) {
    handlers_ = std::move(handlers);
    start_receiving();
  }

  // Returns the queue to append to, or null if the bytes are to be discarded.
  SendQueue* prepare_send() {
    if (state_ == State::kClosed) return nullptr;
    if (!send_timer_->is_started()) send_timer_->start(Duration::zero());
    return &send_queue_;
  }

  size_t get_unsent_bytes() const { return send_queue_.get_size_bytes(); }

  void set_send_deadline(MonotonicTime deadline) { send_deadline_ = deadline; }

  void set_low_priority() { is_low_priority_ = true; }

  void set_receive_paused(bool is_paused) {
    if (is_paused == is_receive_paused_) return;
    is_receive_paused_ = is_paused;
    if (is_paused) context_.ring->cancel(receive_);
    start_receiving();
  }

  // POLLHUP and POLLERR count with any `events`.
  bool has_close_event(int16_t events) const {
    if (state_ != State::kConnected) return state_ == State::kClosed;
    pollfd entry{.fd = socket_.get(), .events = events, .revents = 0};
    return poll(&entry, 1, 0) > 0;
  }

  int get_socket() const { return socket_.get(); }
  Result<PeerIdentity> identify_peer() const {
    if (sender_) return inspect_process(*sender_);
    return PeerIdentity{.description =
                            "address " + format_ip_address(get_peer_address(socket_.get()))};
  }

  FileDescriptor try_take_socket() {
    const bool is_idle =
        state_ == State::kConnected && !receive_.is_in_flight() && get_unsent_bytes() == 0;
    return is_idle ? std::move(socket_) : FileDescriptor();
  }

  FileDescriptor try_take_socket(std::string& output) {
    if (!std::exchange(is_send_stopped_, true)) context_.ring->cancel(send_);
    if (state_ != State::kConnected || receive_.is_in_flight() || send_.is_in_flight()) {
      return FileDescriptor();
    }
    while (get_unsent_bytes() > 0) {
      const iovec front = send_queue_.get_front().front();
      output.append(static_cast<const char*>(front.iov_base), front.iov_len);
      send_queue_.consume(front.iov_len);
    }
    return std::move(socket_);
  }

  // No handler runs afterwards.
  void close() {
    failure_timer_.reset();
    if (state_ == State::kConnecting && address_index_ < addresses_.size()) {
      demote_cached_address(peer_name_, addresses_[address_index_]);
    }
    if (std::exchange(state_, State::kClosed) == State::kClosed) return;
    send_timer_->stop();
    if (address_timer_) address_timer_->stop();
    // Ends a multishot receive even if the cancellation arrives while the kernel is running it.
    if (socket_.is_open()) shutdown(socket_.get(), SHUT_RDWR);
    for (RingOperation* operation : {&connect_, &first_poll_, &receive_, &send_})
      context_.ring->cancel(*operation);
  }

 private:
  enum class State { kConnecting, kConnected, kClosed };

  void start_connecting() {
    const SocketAddress& address = addresses_[address_index_];
    socket_ = create_socket(address.get_family());
    if (!socket_.is_open()) return finish_connecting(-errno);
    context_.ring->start(connect_, shared_from_this(), [&](io_uring_sqe* entry) {
      io_uring_prep_connect(entry, socket_.get(), address.get(), address.size);
    });
  }

  void finish_connecting(int result) {
    if (state_ == State::kClosed) return;
    if (result < 0) {
      if (++address_index_ < addresses_.size()) return start_connecting();
      return fail({ErrorCode::kUnavailable,
                   fmt::format("cannot connect to {}: {}", peer_name_, describe_errno(-result))});
    }
    state_ = State::kConnected;
    disable_pacing_within_host(socket_.get());
    if (is_low_priority_) {
      set_socket_option(socket_.get(), IPPROTO_IP, IP_TOS, kLowerEffortTrafficClass);
      set_socket_option(socket_.get(), IPPROTO_IPV6, IPV6_TCLASS, kLowerEffortTrafficClass);
    }
    if (has_host_name(peer_name_)) {
      address_timer_ = context_.timers.create_timer([this] { check_address(); });
      address_timer_->start(kAddressCheckInterval);
    }
    start_receiving();
    prepare_send();
  }

  void check_address() {
    const SocketAddress& address = addresses_[address_index_];
    if (!is_address_reassigned(peer_name_, address)) {
      return address_timer_->start(kAddressCheckInterval);
    }
    fail({ErrorCode::kUnavailable,
          fmt::format("{} no longer has the address {}", peer_name_, format_ip_address(address))});
  }

  bool is_receive_enabled() const {
    return state_ == State::kConnected && !is_receive_paused_ && handlers_.on_data;
  }

  void start_receiving(Buffer destination = {}) {
    if (!is_receive_enabled() || receive_.is_in_flight() || first_poll_.is_in_flight()) return;
    // A receive would discard the sender's credentials.
    if (is_sender_unknown_) {
      return context_.ring->start(first_poll_, shared_from_this(), [&](io_uring_sqe* entry) {
        io_uring_prep_poll_add(entry, socket_.get(), POLLIN);
      });
    }
    if (destination.empty()) {
      return context_.ring->start_receiving(receive_, shared_from_this(), socket_.get(),
                                            /*is_multishot=*/single_receive_count_ == 0);
    }
    direct_receive_ = std::make_unique<DirectReceive>(std::move(destination));
    context_.ring->start(receive_, shared_from_this(), [&](io_uring_sqe* entry) {
      io_uring_prep_recvmsg(entry, socket_.get(), &direct_receive_->message, 0);
    });
  }

  void identify_sender() {
    if (state_ == State::kClosed) return;
    is_sender_unknown_ = false;
    sender_ = find_unix_sender(socket_.get());
    start_receiving();
  }

  void finish_receiving(Completion completion) {
    const std::unique_ptr<DirectReceive> direct_receive = std::move(direct_receive_);
    if (state_ == State::kClosed) return;
    if (completion.result == -ENOBUFS && is_receive_enabled()) completion = receive_without_pool();
    const int result = completion.result;
    // A peer that has shut down only its sending side still gets replies. The next receive reports
    // the end again.
    if (result == 0 && is_receive_paused_) return;
    if (result > 0) {
      if (direct_receive) {
        deliver_direct_bytes(*direct_receive, result);
      } else {
        handlers_.on_data(completion.received);
      }
    } else if (result != -ENOBUFS && result != -ECANCELED && result != -EAGAIN) {
      return fail_transfer(-result);
    }
    start_receiving(select_destination());
  }

  void deliver_direct_bytes(const DirectReceive& receive, size_t size_bytes) {
    const size_t direct_bytes = std::min(size_bytes, receive.destination.size());
    handlers_.on_data(receive.destination.span().first(direct_bytes));
    if (size_bytes == direct_bytes || state_ == State::kClosed) return;
    handlers_.on_data(std::span(receive.lookahead).first(size_bytes - direct_bytes));
  }

  // Returns an empty buffer if the next receive is to use the pool.
  Buffer select_destination() {
    if (!is_receive_enabled() || !handlers_.get_destination) return {};
    Buffer destination = handlers_.get_destination();
    if (destination.size() >= kMinDirectReceiveBytes) {
      if (single_receive_count_ == 0) context_.ring->cancel(receive_);
      single_receive_count_ = kSingleReceiveCount;
    } else if (single_receive_count_ > 0 && !receive_.is_in_flight()) {
      --single_receive_count_;
    }
    return single_receive_count_ > 0 ? destination : Buffer();
  }

  // Gives every readable socket a turn in each iteration, however many compete for the pool.
  Completion receive_without_pool() {
    const std::span<std::byte> buffer = context_.ring->get_spare_buffer();
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size < 0) return {.result = -errno};
    return {.result = static_cast<int>(size), .received = buffer.first(size)};
  }

  // Lets the next send carry the acknowledgement of the reply to this one, which saves a packet.
  void renew_delayed_acknowledgements(MonotonicTime now) {
    const Duration gap = now - std::exchange(last_send_time_, now);
    if (gap >= kMinRenewalGap && gap <= kMaxRenewalGap)
      set_socket_option(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, 0);
  }

  // The send then precedes the iteration's disk requests, and leaves no completion to handle. A
  // polling loop saves no wake-up by that, and its lone read would wait for the send.
  bool should_bypass_ring() const {
    return !has_send_backlog_ && get_unsent_bytes() <= kMaxNonblockingSendBytes &&
           !context_.polling_deadline;
  }

  void start_sending() {
    if (state_ != State::kConnected || send_.is_in_flight() || get_unsent_bytes() == 0) return;
    if (is_send_stopped_) return;
    const MonotonicTime now = read_clock();
    if (now > send_deadline_) {
      return fail({ErrorCode::kTimeout, fmt::format("send deadline passed for {}", peer_name_)});
    }
    renew_delayed_acknowledgements(now);
    const std::span<iovec> vectors = send_queue_.get_front();
    message_ = {.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    if (should_bypass_ring()) {
      const auto self = shared_from_this();  // on_drained may destroy the stream.
      const ssize_t size = sendmsg(socket_.get(), &message_, MSG_NOSIGNAL | MSG_DONTWAIT);
      return finish_sending(size < 0 ? -errno : static_cast<int>(size));
    }
    context_.ring->start(send_, shared_from_this(), [&](io_uring_sqe* entry) {
      io_uring_prep_sendmsg(entry, socket_.get(), &message_, MSG_NOSIGNAL);
    });
  }

  void finish_sending(int result) {
    if (state_ == State::kClosed) return;
    if (result == -EAGAIN || (result == -ECANCELED && is_send_stopped_)) result = 0;
    if (result < 0) return fail_transfer(-result);
    send_queue_.consume(result);
    has_send_backlog_ = get_unsent_bytes() > 0;
    if (has_send_backlog_) {
      prepare_send();
    } else if (handlers_.on_drained) {
      handlers_.on_drained();
    }
  }

  // An `error_number` of 0 is the end of the stream.
  void fail_transfer(int error_number) {
    const bool is_unanswered =
        error_number == ETIMEDOUT || error_number == EHOSTUNREACH || error_number == ENETUNREACH;
    fail({is_unanswered ? ErrorCode::kTimeout : ErrorCode::kConnectionClosed,
          error_number == 0 ? fmt::format("{} closed the connection", peer_name_)
                            : fmt::format("connection to {} failed: {}", peer_name_,
                                          describe_errno(error_number))});
  }

  // Reports from a timer, because a failure can precede set_handlers.
  void fail(Error error) {
    close();
    failure_timer_ = context_.timers.create_timer([this, error = std::move(error)] {
      const auto on_closed = std::move(handlers_.on_closed);
      if (on_closed) on_closed(error);
    });
    failure_timer_->start(Duration::zero());
  }

  LoopContext& context_;
  const std::string peer_name_;
  State state_ = State::kConnecting;
  bool is_low_priority_ = false;
  FileDescriptor socket_;
  Stream::Handlers handlers_;
  std::unique_ptr<Timer> failure_timer_;

  std::vector<SocketAddress> addresses_;
  size_t address_index_ = 0;
  std::unique_ptr<Timer> address_timer_;
  RingOperation connect_{[this](const Completion& done) { finish_connecting(done.result); }};

  bool is_sender_unknown_ = false;
  std::optional<pid_t> sender_;  // Of an accepted Unix socket.
  RingOperation first_poll_{[this](const Completion&) { identify_sender(); }};

  bool is_receive_paused_ = false;
  // The remaining receives before the multishot receive resumes.
  int single_receive_count_ = 0;
  std::unique_ptr<DirectReceive> direct_receive_;  // Null unless one is in flight.
  RingOperation receive_{[this](const Completion& done) { finish_receiving(done); }};

  SendQueue send_queue_;
  bool is_send_stopped_ = false;
  bool has_send_backlog_ = false;  // The last send left bytes in send_queue_.
  MonotonicTime send_deadline_ = MonotonicTime::max();
  MonotonicTime last_send_time_;
  std::unique_ptr<Timer> send_timer_;
  msghdr message_{};
  RingOperation send_{[this](const Completion& done) { finish_sending(done.result); }};
};

class SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<Connection> connection)
      : connection_(std::move(connection)) {}
  ~SocketStream() override { connection_->close(); }

  Connection& get_connection() const { return *connection_; }

  void set_handlers(Handlers handlers) override { connection_->set_handlers(std::move(handlers)); }
  void send(Buffer buffer) override {
    if (SendQueue* queue = connection_->prepare_send()) queue->push(std::move(buffer));
  }
  void send_copy(ByteSpan bytes) override {
    if (SendQueue* queue = connection_->prepare_send()) queue->push_copy(bytes);
  }
  size_t get_unsent_bytes() const override { return connection_->get_unsent_bytes(); }
  size_t get_kernel_queue_bytes() const override {
    int size_bytes = 0;
    return ioctl(connection_->get_socket(), SIOCOUTQ, &size_bytes) == 0 ? size_bytes : 0;
  }
  void set_send_deadline(MonotonicTime deadline) override {
    connection_->set_send_deadline(deadline);
  }
  void set_low_priority() override { connection_->set_low_priority(); }
  std::optional<StreamTraffic> measure_traffic() const override {
    const int socket = connection_->get_socket();
    return measure_tcp_traffic(socket, get_own_address(socket).get_family() == AF_INET6);
  }
  SegmentCounts count_segments() const override {
    return count_tcp_segments(connection_->get_socket());
  }
  void set_receive_paused(bool is_paused) override { connection_->set_receive_paused(is_paused); }
  bool has_peer_closed() const override { return connection_->has_close_event(POLLRDHUP); }
  bool has_peer_hung_up() const override { return connection_->has_close_event(POLLHUP); }
  Result<PeerIdentity> identify_peer() const override { return connection_->identify_peer(); }
  Duration probe_peer() override {
    const int socket = connection_->get_socket();
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kUnresponsiveTimeoutSeconds);
    // With queued bytes Linux sends no keepalive, but probes a closed window at growing intervals.
    // The latest probe may still be in flight.
    if (get_kernel_queue_bytes() > 0 && info.tcpi_retransmits == 0 && info.tcpi_probes < 2)
      return {};
    return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
  }
  // TCP_USER_TIMEOUT also ends a connection whose closed window is acknowledged.
  void tolerate_paused_peer() override {
    const int socket = connection_->get_socket();
    if (get_own_address(socket).get_family() == AF_UNIX) return;
    set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT,
                      kUnresponsiveTimeoutSeconds / kKeepaliveIntervalSeconds - 1);
  }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace

FileDescriptor create_socket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || family == AF_UNIX) return descriptor;
  const int socket = descriptor.get();
  // Also on outgoing sockets, whose ephemeral port may be one that a restarting daemon listens on.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxKernelUnsentBytes);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnresponsiveTimeoutSeconds * 1000);
  return descriptor;
}

std::unique_ptr<Stream> create_accepted_stream(LoopContext& context, FileDescriptor socket) {
  if (get_own_address(socket.get()).get_family() == AF_UNIX) {
    set_socket_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
  } else {
    disable_pacing_within_host(socket.get());
  }
  auto connection = std::make_shared<Connection>(context, "the peer");
  connection->adopt_socket(std::move(socket));
  return std::make_unique<SocketStream>(std::move(connection));
}

FileDescriptor try_take_socket(Stream& stream) {
  return dynamic_cast<SocketStream&>(stream).get_connection().try_take_socket();
}

FileDescriptor try_take_socket(Stream& stream, std::string& output) {
  return dynamic_cast<SocketStream&>(stream).get_connection().try_take_socket(output);
}

std::unique_ptr<Stream> connect_stream(LoopContext& context, Resolver& resolver,
                                       const std::string& address) {
  auto connection = std::make_shared<Connection>(context, address);
  resolver.resolve(address, [weak = std::weak_ptr(connection)](const Resolution& resolution) {
    if (const auto connection = weak.lock()) connection->connect(resolution);
  });
  return std::make_unique<SocketStream>(std::move(connection));
}

}  // namespace buddy
