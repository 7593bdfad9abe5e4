#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include <boost/intrusive/list.hpp>

#include "rpc/channel.h"
#include "rpc/key_table.h"

namespace buddy {

class KeyAdmission;

// A channel that can change its owner, because only the first frame tells what a peer is.
class Connection : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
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
             KeyAdmission& admission, Handler& handler);

  void set_handler(Handler& handler) { handler_ = &handler; }
  Channel& get_channel() const { return *channel_; }
  // Has the handler destroy the connection, as if the channel had closed with `error`.
  void abort(const Error& error) { handler_->handle_close(*this, error); }

 private:
  Channel::Handlers make_channel_handlers();

  Handler* handler_;
  std::unique_ptr<Channel> channel_;
};

// Keeps revoked keys and retired cluster keys off the accepted connections, whoever owns them.
class KeyAdmission {
 public:
  void add_connection(Connection& connection) { connections_.push_back(connection); }
  Result<> admit_peer(const Authentication& peer) const {
    return revocations_.check_key(peer.principal, peer.cluster_key_id);
  }
  // May destroy any accepted connection.
  void enforce_revocations(const KeyTable& revocations);

 private:
  using List = boost::intrusive::list<Connection, boost::intrusive::constant_time_size<false>>;

  KeyTable revocations_;
  List connections_;
};

// Holds accepted connections until their first frame, within limits of count and time.
class Acceptor : private Connection::Handler {
 public:
  using FirstFrameHandler = std::function<void(std::unique_ptr<Connection>, Frame&)>;

  Acceptor(Runtime& runtime, const Credential& credential, KeyAdmission& admission,
           FirstFrameHandler on_first_frame)
      : runtime_(runtime),
        credential_(credential),
        admission_(admission),
        on_first_frame_(std::move(on_first_frame)) {}

  void accept(std::unique_ptr<Stream> stream);
  void close_silent_connections();
  void close_all_connections() { connections_.clear(); }

 private:
  void handle_frame(Connection& connection, Frame& frame) override;
  void handle_close(Connection& connection, const Error& error) override;
  std::unique_ptr<Connection> remove_connection(Connection& connection);

  Runtime& runtime_;
  const Credential credential_;
  KeyAdmission& admission_;
  FirstFrameHandler on_first_frame_;
  std::deque<std::unique_ptr<Connection>> connections_;  // Oldest first.
};

}  // namespace buddy
