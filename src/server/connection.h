#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "rpc/channel.h"

namespace buddy {

// A channel that can change its owner, because only the first frame tells what a peer is.
class Connection {
 public:
  // Each method may destroy the connection.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_ready(Connection& /*connection*/) {}
    virtual void handle_frame(Connection& connection, Frame& frame) = 0;
    virtual void handle_close(Connection& connection, const Error& error) = 0;
  };

  Connection(Runtime& runtime, const std::string& address, const Credential& credential,
             Handler& handler);
  Connection(Runtime& runtime, std::unique_ptr<Stream> stream, const Credential& credential,
             Handler& handler);

  void set_handler(Handler& handler) { handler_ = &handler; }
  Channel& get_channel() const { return *channel_; }

 private:
  Channel::Handlers make_channel_handlers();

  Handler* handler_;
  std::unique_ptr<Channel> channel_;
};

// Holds accepted connections until their first frame, within limits of count and time.
class Acceptor : private Connection::Handler {
 public:
  using FirstFrameHandler = std::function<void(std::unique_ptr<Connection>, Frame&)>;

  Acceptor(Runtime& runtime, const Credential& credential, FirstFrameHandler on_first_frame)
      : runtime_(runtime), credential_(credential), on_first_frame_(std::move(on_first_frame)) {}

  void accept(std::unique_ptr<Stream> stream);
  void close_silent_connections();
  void close_all_connections() { connections_.clear(); }

 private:
  void handle_frame(Connection& connection, Frame& frame) override;
  void handle_close(Connection& connection, const Error& error) override;
  std::unique_ptr<Connection> remove_connection(Connection& connection);

  Runtime& runtime_;
  const Credential credential_;
  FirstFrameHandler on_first_frame_;
  std::deque<std::unique_ptr<Connection>> connections_;  // Oldest first.
};

}  // namespace buddy
