#pragma once

#include <map>
#include <memory>

#include <absl/container/btree_set.h>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "control/leader_context.h"
#include "control/membership/address_tracker.h"
#include "control/outbox_arena.h"

namespace buddy {

// Answers clients' route lookups, and pushes each later change to the sessions that asked.
class RouteService {
 public:
  explicit RouteService(LeaderContext& context);

  void handle_request(ConnectionId connection, const proto::RouteRequest& request);
  void handle_closed_connection(ConnectionId connection);
  // `volume` is null if it has been deleted.
  void push_route(VolumeId id, const Volume* volume);
  void announce_address(const Disk& disk);
  // The zone that the volume's longest-subscribed client has announced, or an empty one.
  std::string_view get_client_zone(VolumeId volume) const;
  void prefetch_subscribers(VolumeId volume) const;

 private:
  struct Session {
    ConnectionId connection{};
    std::string zone;
    absl::btree_set<VolumeId> volumes;
    AddressTracker addresses;
    proto::RouteUpdate* outbox = nullptr;  // Set only while the session is in pending_connections_.
  };

  void answer_lookups(ConnectionId connection,
                      const google::protobuf::RepeatedPtrField<std::string>& names);
  proto::RouteUpdate& get_outbox(Session& session);
  void subscribe(Session& session, VolumeId volume);
  void remove_subscriber(Session& session, VolumeId volume);
  void add_route(Session& session, const Volume& volume, bool includes_name);
  void add_name_page(Session& session, const std::string& after_name);
  void flush_outbox(Session& session);
  void flush_outboxes();

  LeaderContext& context_;
  OutboxArena arena_;
  std::map<ConnectionId, Session> sessions_;
  boost::unordered_flat_map<VolumeId, boost::container::small_vector<Session*, 1>> subscribers_;
  std::vector<ConnectionId> pending_connections_;
  size_t unpushed_route_count_ = 0;
  MonotonicTime next_push_time_{};
  std::unique_ptr<Timer> flush_timer_;
};

}  // namespace buddy
