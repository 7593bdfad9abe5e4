#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "rpc/channel.h"
#include "rpc/keys.pb.h"

namespace buddy {

// Keeps a channel to every controller, so that a failover needs no new connection, and follows the
// one that claims leadership with the highest term. A controller sends Leadership on a new channel,
// on every change and once a second; a channel that is silent for 3 s is reopened. Attempts back
// off with jitter up to 1 s. A claim to a lower term is answered with the followed term.
//
// A session is one term on one channel. Only subscriptions outlast it, until the channel closes.
class ControllerConnection {
 public:
  struct Handlers {
    // A session began, replacing any earlier one: repeat what is unanswered.
    std::function<void()> on_session_started;
    // Frames of the current session only, other than Leadership.
    std::function<void(Frame&)> on_frame;
    // Optional. A controller has accepted a new channel. It must not destroy the connection.
    std::function<void(Channel&)> on_connected;
    // Optional. Frames of the other controllers, or of any without a session, except Leadership.
    std::function<void(Frame&)> on_standby_frame;
    // Optional. From any controller. It must not destroy the connection.
    std::function<void(uint64_t cluster_id, const proto::KeyRecords&)> on_revocations;
  };

  virtual ~ControllerConnection() = default;

  virtual bool has_session() const = 0;
  // The current session's term. Terms never decrease.
  virtual uint64_t get_term() const = 0;
  // The last log index that the leader of get_term() has announced, or 0.
  virtual uint64_t get_log_index() const = 0;
  // The cell of the leader of get_term(), and the number of cells that it knows.
  virtual CellId get_cell() const = 0;
  virtual uint32_t get_cell_count() const = 0;
  // Of the current session, or MonotonicTime::min() without one.
  virtual MonotonicTime get_last_receive_time() const = 0;
  // During a handler of a frame: the index of its sender among the addresses.
  virtual size_t get_sender_index() const = 0;
  // Why there is no session, for error messages.
  virtual Error get_last_error() const = 0;
  // Discards the message if there is no session.
  virtual void send_to_leader(FrameType type, const google::protobuf::MessageLite& message) = 0;
  // Sends to every connected controller other than the session's.
  virtual void send_to_standbys(FrameType type, const google::protobuf::MessageLite& message) = 0;
};

// Whether get_last_error names a wrong key or protocol version, which no retry repairs.
bool is_refusal(const Error& error);

std::unique_ptr<ControllerConnection> connect_controllers(Runtime& runtime,
                                                          std::vector<std::string> addresses,
                                                          const Credential& credential,
                                                          ControllerConnection::Handlers handlers);

}  // namespace buddy
