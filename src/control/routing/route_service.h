#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/leader_context.h"
#include "control/membership/address_tracker.h"
#include "control/membership/log_verifier.h"
#include "control/membership/server_sessions.h"
#include "control/membership/volume_gateways.h"
#include "control/routing/subscription_table.h"

namespace buddy {

// A standby's answer to `request`. It may be outdated, like that of a deposed leader, so it has
// only routes by identifier, which the client orders by their epochs.
proto::RouteUpdate make_standby_update(Runtime& runtime, const ClusterState& state,
                                       const proto::RouteRequest& request);

// Answers clients' route lookups, and pushes each later change to the sessions that asked.
class RouteService {
 public:
  // Repeats every subscribed route in the background, since the last leader may not have sent it.
  RouteService(LeaderContext& context, ServerSessions& servers, SubscriptionTable& subscriptions,
               const LogVerifier& log_verifier, const VolumeGateways& gateways);

  // `subscriptions` has recorded `request`.
  void handle_request(ConnectionId connection, const proto::RouteRequest& request);
  void handle_closed_connection(ConnectionId connection);
  // Sends the route that is current when its turn comes, or the volume's deletion.
  void push_route(VolumeId volume, WorkClass work_class);
  void announce_address(const Disk& disk);
  const SubscriptionTable& get_subscriptions() const { return subscriptions_; }
  // The zone of the longest-subscribed client that may use the volume's data, or an empty one.
  std::string_view get_client_zone(const Volume& volume) const;

 private:
  struct DeferredLookup {
    size_t count = 0;
    MonotonicTime last_time{};
  };

  enum class LookupVerdict { kAnswer, kRefer, kDeny, kDefer };

  struct Session {
    ConnectionId connection{};
    AddressTracker addresses;
    std::vector<VolumeId> changed_volumes;
    // Of the most urgent task that will send those.
    std::optional<WorkClass> work_class;
    // Unless empty, the client learns only of the volumes that are attached at this gateway.
    std::string confining_gateway;
    // The names that have been looked up without an answer, because the log is unverified, a
    // restore has not yet established their volume, or its attachments may not have been reported.
    std::map<std::string, DeferredLookup> deferred_lookups;
    size_t deferred_lookup_count = 0;  // The sum of their counts.
    // The list_names_after of a request that has no answer yet.
    std::optional<std::string> requested_page;
  };

  Session& get_session(ConnectionId connection);
  void answer_lookups(ConnectionId connection,
                      const google::protobuf::RepeatedPtrField<std::string>& names);
  LookupVerdict judge_lookup(const Session& session, const std::string& name, Duration age) const;
  void send_verdict(Session& session, const std::string& name, LookupVerdict verdict);
  void answer_lookup(Session& session, const std::string& name);
  void request_gateway_report(const Session& session, const std::string& name);
  void schedule_deferred_lookups();
  void answer_deferred_lookups();
  size_t send_all_routes(ConnectionId connection);
  size_t send_changed_routes(ConnectionId connection);
  // The next message to `session`. Call flush_outbox before using it for another session.
  proto::RouteUpdate& get_outbox(Session& session);
  void flush_outbox(Session& session);
  void add_routes(Session& session, const std::vector<VolumeId>& ids);
  void add_route(Session& session, const Volume& volume, bool includes_name);
  void add_requested_page(Session& session);

  LeaderContext& context_;
  ServerSessions& servers_;
  SubscriptionTable& subscriptions_;
  const LogVerifier& log_verifier_;
  const VolumeGateways& gateways_;
  const bool is_root_of_cells_;
  boost::unordered_flat_map<ConnectionId, Session> sessions_;
  // Reused, so that filling it allocates nothing.
  proto::RouteUpdate outbox_;
  std::unique_ptr<Timer> lookup_timer_;
};

}  // namespace buddy
