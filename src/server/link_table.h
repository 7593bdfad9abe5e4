#pragma once

#include <map>
#include <memory>
#include <vector>

#include "server/address_book.h"
#include "server/link.h"

namespace buddy {

// One link per peer. A link stays open while it has a handle, names a partner, or the peer needs
// it.
class LinkTable {
 public:
  LinkTable(LinkContext context, const AddressBook& addresses);

  std::shared_ptr<PeerLink> get_link(DiskId peer);
  // Keeps warm links to `partners`, so that a failover needs no new connection.
  void set_partners(const google::protobuf::RepeatedField<uint64_t>& partners);
  void set_condition(proto::ServerCondition condition);
  void set_space_shortage(SpaceShortage shortage);
  void send_to_all_peers(FrameType type, const google::protobuf::MessageLite& message) {
    for (const auto& [peer, link] : links_) link->send_message(type, message);
  }
  // Does nothing without a link to `peer`.
  void probe_peer(DiskId peer);
  void suspect_peer(DiskId peer, size_t controller_index);
  // Returns the peer that follows `previous_peer` in a cycle, and pings it if it is reachable.
  DiskId send_test_ping(DiskId previous_peer);
  // Link::send_test_ping. Requires a link to `peer`.
  uint64_t send_test_ping_to(DiskId peer) { return links_.at(peer)->send_test_ping(); }
  void accept_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);

  // Call every kHeartbeatInterval.
  void update_connections(Duration leader_round_trip);
  // See Heartbeat.is_network_slow.
  bool is_network_slow() const { return context_.is_network_slow; }

  std::vector<DiskId> list_unreachable_peers() const;
  std::vector<DiskId> list_linked_peers() const;
  std::vector<LinkSample> take_samples() const;
  size_t get_link_count() const { return links_.size(); }
  // Adds what the controller needs to choose among candidates.
  void report_link_health(proto::ServerMessage& message) const;

 private:
  // Whether `leader_round_trip` explains the lag or the silence of most links.
  bool is_own_queue_long(Duration leader_round_trip) const;
  // At least half of the other links have recently been late, and none is clearly faster.
  bool is_queue_shared(const Link& link) const;
  // Some links lag, such a queue explains all of them, and no peer reports a fault.
  bool has_only_shared_queue() const;
  // Of the links that have been measured, or 0 if there is none. It is also 0 after a late round
  // trip, because a congested network should get no new pairs.
  Duration find_min_round_trip() const;

  LinkContext context_;
  const AddressBook& addresses_;
  std::map<DiskId, std::unique_ptr<Link>> links_;
  std::vector<std::shared_ptr<PeerLink>> partners_;
  MonotonicTime slow_network_end_time_ = MonotonicTime::min();
};

}  // namespace buddy
