#include "server/connection.h"

#include <algorithm>

#include "common/log.h"

namespace buddy {
namespace {

constexpr size_t kMaxWaitingConnections = 4096;
constexpr Duration kFirstFrameTimeout = 10s;

}  // namespace

Connection::Connection(Runtime& runtime, const std::string& address, const Credential& credential,
                       Handler& handler)
    : handler_(&handler),
      channel_(connect_channel(runtime, address, credential, Service::kServer,
                               make_channel_handlers())) {}

Connection::Connection(Runtime& runtime, std::unique_ptr<Stream> stream,
                       const Credential& credential, KeyAdmission& admission, Handler& handler)
    : handler_(&handler) {
  Channel::Handlers handlers = make_channel_handlers();
  handlers.admit_peer = std::bind_front(&KeyAdmission::admit_peer, &admission);
  channel_ =
      accept_channel(runtime, std::move(stream), credential, Service::kServer, std::move(handlers));
  admission.add_connection(*this);
}

Channel::Handlers Connection::make_channel_handlers() {
  return {.on_ready = [this] { handler_->handle_ready(*this); },
          .on_frame = [this](Frame& frame) { handler_->handle_frame(*this, frame); },
          .on_closed = [this](const Error& error) { handler_->handle_close(*this, error); }};
}

void KeyAdmission::enforce_revocations(const KeyTable& revocations) {
  revocations_ = revocations;
  // Closing one connection may destroy others, which then unlink themselves.
  List unchecked;
  unchecked.swap(connections_);
  while (!unchecked.empty()) {
    Connection& connection = unchecked.front();
    unchecked.pop_front();
    connections_.push_back(connection);
    Channel& channel = connection.get_channel();
    if (!channel.is_ready()) continue;
    const Result<> result = admit_peer(channel.get_authentication());
    if (result) continue;
    if (revocations_.is_revoked(channel.get_peer())) {
      log_event(LogLevel::kInfo, "revoked_connection_closed", "key={}", channel.get_peer().name);
      connection.abort(result.error());
    } else {
      channel.reauthenticate_peer();
    }
  }
}

void Acceptor::accept(std::unique_ptr<Stream> stream) {
  if (connections_.size() == kMaxWaitingConnections) connections_.pop_front();
  Connection::Handler& handler = *this;
  connections_.push_back(
      std::make_unique<Connection>(runtime_, std::move(stream), credential_, admission_, handler));
}

void Acceptor::close_silent_connections() {
  const MonotonicTime threshold = runtime_.get_time() - kFirstFrameTimeout;
  std::erase_if(connections_, [threshold](const auto& connection) {
    return connection->get_channel().get_last_receive_time() < threshold;
  });
}

void Acceptor::handle_frame(Connection& connection, Frame& frame) {
  on_first_frame_(remove_connection(connection), frame);
}

void Acceptor::handle_close(Connection& connection, const Error& error) {
  if (!is_retryable(error.code)) {
    log_event(LogLevel::kWarning, "connection_refused", "error=\"{}\"", error.message);
  }
  remove_connection(connection);
}

std::unique_ptr<Connection> Acceptor::remove_connection(Connection& connection) {
  const auto found =
      std::ranges::find(connections_, &connection, &std::unique_ptr<Connection>::get);
  std::unique_ptr<Connection> removed = std::move(*found);
  connections_.erase(found);
  return removed;
}

}  // namespace buddy
