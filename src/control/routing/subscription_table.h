#pragma once

#include <map>
#include <span>
#include <string>

#include "control/connection_table.h"
#include "control/state/cluster_state.h"

namespace buddy {

// Which clients follow which volumes' routes. Standbys track it too, so it is valid from a term's
// start.
class SubscriptionTable {
 public:
  struct Subscriber {
    std::string zone;
    absl::btree_set<VolumeId> volumes;
    // The subscriptions of all connections of its key. Null if the key may use any volume.
    size_t* key_volume_count = nullptr;
  };

  explicit SubscriptionTable(const ClusterState& state) : state_(state) {}

  // Records the zone, `volumes` and `unsubscribed_volumes` of `request`.
  void handle_request(ConnectionId connection, const Principal& peer,
                      const proto::RouteRequest& request);
  void handle_closed_connection(ConnectionId connection);
  void subscribe(ConnectionId connection, VolumeId volume);
  void unsubscribe(ConnectionId connection, VolumeId volume);

  const IndexedMap<ConnectionId, Subscriber>& get_subscribers() const { return subscribers_; }
  // Oldest first. Valid until the table changes.
  std::span<const ConnectionId> get_connections(VolumeId volume) const;

 private:
  void remove_connection(VolumeId volume, ConnectionId connection);

  const ClusterState& state_;
  IndexedMap<ConnectionId, Subscriber> subscribers_;
  std::map<std::string, size_t> key_volume_counts_;  // By key name.
  boost::unordered_flat_map<VolumeId, boost::container::small_vector<ConnectionId, 1>> connections_;
};

}  // namespace buddy
