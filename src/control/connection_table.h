#pragma once

#include <functional>
#include <memory>

#include <boost/unordered/unordered_flat_set.hpp>

#include "common/identifiers.h"
#include "control/key_throttle.h"
#include "control/state/indexed_map.h"
#include "rpc/channel.h"
#include "rpc/control.pb.h"
#include "rpc/key_table.h"

namespace buddy {

// Increasing, and never reused within a process. 0 means "none".
enum class ConnectionId : uint64_t {};

// A controller's accepted channels. It announces the leadership on each, and closes those whose
// peer has stopped reading, whose key is revoked, or whose key may not send a frame.
class ConnectionTable {
 public:
  struct Handlers {
    std::function<void(ConnectionId, const Principal&, Frame&)> on_frame;
    // Never called inside a method of this class.
    std::function<void(ConnectionId)> on_closed;
  };

  ConnectionTable(Runtime& runtime, const Credential& credential, Handlers handlers);

  Result<> listen(const std::string& address);
  // A connection that `is_deferred` accepts learns of it with its next message or announcement.
  void set_leadership(bool is_leader, uint64_t term,
                      const std::function<bool(ConnectionId)>& is_deferred);
  void set_cluster_id(uint64_t id) { leadership_.set_cluster_id(id); }
  void set_log_index(uint64_t index) { leadership_.set_log_index(index); }
  void set_cells(CellId cell, uint32_t cell_count) {
    leadership_.set_cell(to_integer(cell));
    leadership_.set_cell_count(cell_count > 1 ? cell_count : 0);
  }
  void set_log_error(std::string error) { leadership_.set_log_error(std::move(error)); }
  // Why a peer was refused for its protocol version in the last seconds, or "".
  std::string get_version_refusal() const;

  // Applies the revocations of `keys` to open and new channels, and sends them to the servers.
  void enforce_keys(const KeyTable& keys);
  std::shared_ptr<const Key> get_own_key() const { return credential_.get_key(); }
  // `visit` must not close a channel.
  void visit_ready_channels(const std::function<void(Channel&)>& visit);

  // Discards the message if the connection has closed.
  void send_message(ConnectionId id, FrameType type, const google::protobuf::MessageLite& message);
  void close(ConnectionId id, std::string_view reason);

  // Closes and refuses the channels of the peers that do not support `version`.
  void set_cluster_version(ClusterVersion version);
  std::vector<ConnectionId> list_outdated_peers(ClusterVersion version) const;

  bool is_open(ConnectionId id) const { return channels_.find(id) != nullptr; }
  // `id` is open, and has delivered a frame.
  const Principal& get_peer(ConnectionId id) const { return (*channels_.find(id))->get_peer(); }
  ClusterKeyId get_cluster_key_id(ConnectionId id) const {
    return (*channels_.find(id))->get_authentication().cluster_key_id;
  }
  KeyThrottle& get_throttle() { return throttle_; }
  size_t get_count() const { return channels_.size(); }
  // Connections that are accepted later have higher identifiers.
  ConnectionId get_last_id() const { return last_id_; }

 private:
  void accept_stream(std::unique_ptr<Stream> stream);
  void deliver_frame(ConnectionId id, Frame& frame);
  void set_receive_paused(ConnectionId id, bool is_paused);
  void announce_leadership(Channel& channel);
  // The announcement for a new channel, and after a change of the revocations.
  void announce_revocations(Channel& channel);
  // Announces to the next channels in turn, so that each gets one announcement per interval.
  void repeat_announcement();
  Result<> check_peer_version(const Authentication& peer) const;
  void report_closed_connections();

  Runtime& runtime_;
  Credential credential_;
  Handlers handlers_;
  KeyThrottle throttle_;
  proto::Leadership leadership_;
  KeyTable revocations_;
  proto::KeyRecords signed_revocations_;
  std::string version_refusal_;
  MonotonicTime version_refusal_time_;
  ClusterVersion cluster_version_ = 0;
  ConnectionId last_id_{};
  ConnectionId last_announced_id_{};
  MonotonicTime announcement_time_{};
  IndexedMap<ConnectionId, std::unique_ptr<Channel>> channels_;
  boost::unordered_flat_set<ConnectionId> deferred_ids_;
  std::vector<ConnectionId> closed_ids_;
  std::unique_ptr<Timer> announcement_timer_;
  std::unique_ptr<Timer> close_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace buddy
