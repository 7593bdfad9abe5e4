#include "control/routing/route_service.h"

#include "common/seeded_bug.h"
#include "control/cells/name_directory.h"
#include "control/lineage/lineage_queries.h"
#include "control/restore/restore_guards.h"
#include "control/state/prefetch.h"
#include "health/stall_bound.h"
#include "rpc/rights.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// Larger messages would come from BufferPool, whose pages a standby has never touched.
constexpr int kMaxRoutesPerMessage = 1000;
// So many routes cost the leader more than their packet does.
constexpr size_t kRouteBatchCount = 32;
constexpr int kNamePageSize = 1000;
constexpr Duration kDeferredLookupInterval = 100ms;
// The primary's report of a new attachment may arrive after its client's lookup.
constexpr Duration kDenialDelay = 500ms;
constexpr size_t kMaxDeferredLookupsPerSession = 65'536;
// For KeyThrottle: listing or skipping this many names costs as much as one route.
constexpr size_t kNamesPerRoute = 8;

// No client may open one.
bool is_import(const ClusterState& state, VolumeId volume) {
  return state.volumes.find(volume)->get_lineage().has_import();
}

std::string get_volume_name(const std::string& name) {
  const std::optional<SnapshotPath> path = split_snapshot_path(name);
  return path ? path->volume : name;
}

// An unconfirmed record may have an outdated size or snapshot.
bool is_name_established(const ClusterState& state, const std::string& name) {
  // No volume or snapshot has such a name.
  if (name.size() > 2 * kMaxNameBytes + 1) return true;
  const std::string volume_name = get_volume_name(name);
  if (!is_name_confirmed(state, volume_name)) return false;
  const auto entry = state.volume_ids.find(volume_name);
  return entry == state.volume_ids.end() || !state.volumes.find(entry->second)->is_unconfirmed;
}

proto::Route& encode_route(Runtime& runtime, const ClusterState& state, const Volume& volume,
                           AddressTracker& addresses, proto::RouteUpdate& update) {
  addresses.add_address(runtime, *state.disks.find(volume.primary), update);
  addresses.add_address(runtime, *state.disks.find(volume.buddy), update);
  proto::Route& route = *update.add_routes();
  route.set_volume(to_integer(volume.id));
  route.set_epoch(to_integer(volume.epoch));
  route.set_primary(to_integer(volume.primary));
  route.set_buddy(to_integer(volume.buddy));
  route.set_size_bytes(volume.size_bytes);
  route.set_max_operations_per_second(volume.max_operations_per_second);
  route.set_max_bytes_per_second(volume.max_bytes_per_second);
  return route;
}

}  // namespace

proto::RouteUpdate make_standby_update(Runtime& runtime, const ClusterState& state,
                                       const proto::RouteRequest& request) {
  proto::RouteUpdate update;
  AddressTracker addresses;
  for (const uint64_t id : request.volumes()) {
    const Volume* volume = state.volumes.find(VolumeId{id});
    if (volume != nullptr && !volume->is_unconfirmed)
      encode_route(runtime, state, *volume, addresses, update);
  }
  return update;
}

RouteService::RouteService(LeaderContext& context, ServerSessions& servers,
                           SubscriptionTable& subscriptions, const LogVerifier& log_verifier,
                           const VolumeGateways& gateways)
    : context_(context),
      servers_(servers),
      subscriptions_(subscriptions),
      log_verifier_(log_verifier),
      gateways_(gateways),
      is_root_of_cells_(context.state.get_cell() == kRootCell &&
                        count_cells(context.state, context.log.get_options().cell_count) > 1),
      lookup_timer_(context.runtime.create_timer([this] { answer_deferred_lookups(); })) {
  for (const auto& [connection, subscriber] : subscriptions.get_subscribers()) {
    context.work.push_task(WorkClass::kBackground,
                           [this, connection] { return send_all_routes(connection); });
  }
}

RouteService::Session& RouteService::get_session(ConnectionId connection) {
  Session& session = sessions_[connection];
  session.connection = connection;
  return session;
}

void RouteService::handle_request(ConnectionId connection, const proto::RouteRequest& request) {
  Session& session = get_session(connection);
  if (const Principal& peer = context_.connections.get_peer(connection);
      !may_list_all_volumes(peer))
    session.confining_gateway = peer.name;
  context_.counts.set_route_lookup_count(context_.counts.route_lookup_count() +
                                         request.names_size() + request.volumes_size());
  if (is_bug_seeded("name_lookup_is_not_confirmed")) {
    answer_lookups(connection, request.names());
  } else if (!request.names().empty()) {
    // A successor may have created or deleted a volume. The next append proves that there is none.
    context_.queue.call_when_applied(
        [this, connection, names = request.names()] { answer_lookups(connection, names); });
  }
  std::vector<VolumeId> ids;
  for (const uint64_t id : request.volumes()) ids.push_back(VolumeId{id});
  add_routes(session, ids);
  for (const uint64_t id : request.contested_volumes())
    push_route(VolumeId{id}, WorkClass::kRoutes);
  if (request.has_list_names_after()) {
    session.requested_page = request.list_names_after();
    log_verifier_.check_answers() ? add_requested_page(session) : schedule_deferred_lookups();
  }
  // Each reply is then bounded by its request, and holds at most one page of names.
  flush_outbox(session);
}

void RouteService::answer_lookups(ConnectionId connection,
                                  const google::protobuf::RepeatedPtrField<std::string>& names) {
  const auto session_entry = sessions_.find(connection);
  if (session_entry == sessions_.end()) return;
  Session& session = session_entry->second;
  const bool is_log_verified = log_verifier_.check_answers().has_value();
  for (const std::string& name : names) {
    const LookupVerdict verdict =
        is_log_verified ? judge_lookup(session, name, 0s) : LookupVerdict::kDefer;
    if (verdict != LookupVerdict::kDefer) {
      send_verdict(session, name, verdict);
      continue;
    }
    DeferredLookup& lookup = session.deferred_lookups[name];
    lookup = {lookup.count + 1, context_.runtime.get_time()};
    ++session.deferred_lookup_count;
    schedule_deferred_lookups();
  }
  flush_outbox(session);
  // A client repeats only the lookups that have not timed out.
  if (session.deferred_lookup_count > kMaxDeferredLookupsPerSession) {
    context_.connections.close(connection, fmt::format("more than {} lookups await an answer",
                                                       kMaxDeferredLookupsPerSession));
  }
}

RouteService::LookupVerdict RouteService::judge_lookup(const Session& session,
                                                       const std::string& name,
                                                       Duration age) const {
  const ClusterState& state = context_.state;
  const bool is_established = is_name_established(state, name);
  if (is_root_of_cells_ && session.confining_gateway.empty()) {
    const std::string volume_name = get_volume_name(name);
    const Result<std::optional<CellId>> cell = locate_name(state.directory, volume_name);
    if (!cell && cell.error().code != ErrorCode::kNotFound) return LookupVerdict::kRefer;
    const bool is_own = is_established && state.volume_ids.contains(volume_name);
    // A referral without a cell states that the root does not have the name.
    if (cell && !is_own && *cell != kRootCell && (cell->has_value() || is_established))
      return LookupVerdict::kRefer;
  }
  if (!is_established) return LookupVerdict::kDefer;
  if (session.confining_gateway.empty()) return LookupVerdict::kAnswer;
  const auto entry = state.volume_ids.find(get_volume_name(name));
  const std::optional<bool> is_attached =
      entry == state.volume_ids.end()
          ? false
          : gateways_.may_look_up(*state.volumes.find(entry->second), session.confining_gateway);
  if (is_attached == true) return LookupVerdict::kAnswer;
  return is_attached.has_value() && age >= kDenialDelay ? LookupVerdict::kDeny
                                                        : LookupVerdict::kDefer;
}

void RouteService::send_verdict(Session& session, const std::string& name, LookupVerdict verdict) {
  if (verdict == LookupVerdict::kAnswer) return answer_lookup(session, name);
  if (verdict == LookupVerdict::kDeny) return get_outbox(session).add_denied_names(name);
  const Result<std::optional<CellId>> cell =
      locate_name(context_.state.directory, get_volume_name(name));
  proto::NameReferral& referral = *get_outbox(session).add_referrals();
  set_referral(referral, name, cell.value_or(std::nullopt));
  if (!cell) referral.set_refusal(cell.error().message);
}

void RouteService::answer_lookup(Session& session, const std::string& name) {
  if (const auto snapshot = resolve_visible_snapshot(context_.state, name)) {
    proto::Route& route = *get_outbox(session).add_routes();
    route.set_name(name);
    route.set_has_duplicate_name(log_verifier_.may_be_duplicate(get_volume_name(name)));
    *route.mutable_snapshot() = *snapshot;
    const Volume& volume = *context_.state.volumes.find(VolumeId{snapshot->volume()});
    for (const proto::VolumeSnapshot& other : volume.get_lineage().snapshots()) {
      if (is_pending(other) || other.sequence() > snapshot->sequence()) break;
      *route.mutable_snapshot()->add_earlier_snapshots() = other;
    }
    return;
  }
  const auto entry = context_.state.volume_ids.find(name);
  if (entry == context_.state.volume_ids.end() || is_import(context_.state, entry->second)) {
    get_outbox(session).add_unknown_names(name);
    return;
  }
  subscriptions_.subscribe(session.connection, entry->second);
  add_route(session, *context_.state.volumes.find(entry->second), /*includes_name=*/true);
}

// The primary's own report would follow only seconds after a takeover or a mass failover.
void RouteService::request_gateway_report(const Session& session, const std::string& name) {
  const ClusterState& state = context_.state;
  const auto entry = state.volume_ids.find(get_volume_name(name));
  if (session.confining_gateway.empty() || entry == state.volume_ids.end()) return;
  const Volume& volume = *state.volumes.find(entry->second);
  if (gateways_.is_attached(volume, session.confining_gateway).has_value()) return;
  for (const DiskId member : {volume.primary, volume.buddy}) {
    const Disk& disk = *state.disks.find(member);
    if (servers_.has_session(disk))
      servers_.get_outbox(disk).add_gateway_report_queries(to_integer(volume.id));
  }
}

void RouteService::schedule_deferred_lookups() {
  if (!lookup_timer_->is_started()) lookup_timer_->start(kDeferredLookupInterval);
}

void RouteService::answer_deferred_lookups() {
  if (!log_verifier_.check_answers()) return schedule_deferred_lookups();
  for (auto& [connection, session] : sessions_) {
    if (!context_.connections.is_open(connection)) continue;
    if (session.requested_page && !context_.connections.get_throttle().is_throttled(
                                      context_.connections.get_peer(connection))) {
      add_requested_page(session);
    }
    auto& lookups = session.deferred_lookups;
    for (auto lookup = lookups.begin(); lookup != lookups.end();) {
      const auto& [name, deferred] = *lookup;
      const Duration age = context_.runtime.get_time() - deferred.last_time;
      const LookupVerdict verdict = judge_lookup(session, name, age);
      if (verdict == LookupVerdict::kDefer) {
        if (age < kStallBound) request_gateway_report(session, name);
        ++lookup;
        continue;
      }
      for (size_t count = 0; count < deferred.count; ++count) send_verdict(session, name, verdict);
      session.deferred_lookup_count -= deferred.count;
      lookup = lookups.erase(lookup);
    }
    flush_outbox(session);
    if (!lookups.empty() || session.requested_page) schedule_deferred_lookups();
  }
}

void RouteService::handle_closed_connection(ConnectionId connection) {
  sessions_.erase(connection);
}

void RouteService::push_route(VolumeId volume, WorkClass work_class) {
  for (const ConnectionId connection : subscriptions_.get_connections(volume)) {
    Session& session = get_session(connection);
    session.changed_volumes.push_back(volume);
    const bool is_batch =
        work_class == WorkClass::kRoutes && session.changed_volumes.size() >= kRouteBatchCount;
    const WorkClass task_class = is_batch ? WorkClass::kRouteBatches : work_class;
    if (session.work_class && *session.work_class <= task_class) continue;
    session.work_class = task_class;
    context_.work.push_task(task_class,
                            [this, connection] { return send_changed_routes(connection); });
  }
}

size_t RouteService::send_all_routes(ConnectionId connection) {
  const auto* subscriber = subscriptions_.get_subscribers().find(connection);
  if (subscriber == nullptr) return 0;
  get_session(connection)
      .changed_volumes.assign(subscriber->volumes.begin(), subscriber->volumes.end());
  return send_changed_routes(connection);
}

size_t RouteService::send_changed_routes(ConnectionId connection) {
  if (!sessions_.contains(connection)) return 0;
  Session& session = get_session(connection);
  const size_t volume_count = session.changed_volumes.size();
  add_routes(session, session.changed_volumes);
  flush_outbox(session);
  session.changed_volumes.clear();
  session.work_class.reset();
  return volume_count;
}

void RouteService::announce_address(const Disk& disk) {
  for (const auto& [connection, subscriber] : subscriptions_.get_subscribers()) {
    Session& session = get_session(connection);
    if (!session.addresses.contains(disk)) continue;
    session.addresses.add_address(context_.runtime, disk, get_outbox(session), /*is_changed=*/true);
    flush_outbox(session);
  }
}

std::string_view RouteService::get_client_zone(const Volume& volume) const {
  const ConnectionTable& connections = context_.connections;
  for (const ConnectionId connection : subscriptions_.get_connections(volume.id)) {
    // An unknown right counts, so that a takeover changes no placement.
    if (connections.is_open(connection) &&
        gateways_.may_use_volume(connections.get_peer(connection), volume) != false) {
      return subscriptions_.get_subscribers().find(connection)->zone;
    }
  }
  return {};
}

proto::RouteUpdate& RouteService::get_outbox(Session& session) {
  if (outbox_.routes_size() + outbox_.unknown_names_size() + outbox_.denied_names_size() +
          outbox_.deleted_volumes_size() + outbox_.referrals_size() >=
      kMaxRoutesPerMessage) {
    flush_outbox(session);
  }
  return outbox_;
}

void RouteService::flush_outbox(Session& session) {
  if (outbox_.routes().empty() && outbox_.ByteSizeLong() == 0) return;
  outbox_.set_cluster_id(context_.state.cluster_id);
  context_.connections.send_message(session.connection, FrameType::kRouteUpdate, outbox_);
  outbox_.Clear();
}

void RouteService::add_routes(Session& session, const std::vector<VolumeId>& ids) {
  const ClusterState& state = context_.state;
  for (size_t index = 0; index < ids.size(); ++index) {
    prefetch_group(index, ids.size(), [&](size_t next_index) {
      prefetch_object(state.volumes.find(ids[next_index]));
    });
    if (const Volume* volume = state.volumes.find(ids[index])) {
      add_route(session, *volume, /*includes_name=*/false);
    } else if (state.is_deleted(ids[index])) {
      subscriptions_.unsubscribe(session.connection, ids[index]);
      get_outbox(session).add_deleted_volumes(to_integer(ids[index]));
    }
  }
}

void RouteService::add_route(Session& session, const Volume& volume, bool includes_name) {
  proto::Route& route = encode_route(context_.runtime, context_.state, volume, session.addresses,
                                     get_outbox(session));
  if (!includes_name) return;
  route.set_name(volume.name);
  route.set_has_duplicate_name(log_verifier_.may_be_duplicate(volume.name));
}

void RouteService::add_requested_page(Session& session) {
  const std::optional<std::string> after_name = std::exchange(session.requested_page, {});
  if (!after_name || !context_.connections.is_open(session.connection)) return;
  // Sending may close the connection.
  const Principal peer = context_.connections.get_peer(session.connection);
  size_t visited_count = 0;
  const auto& volume_ids = context_.state.volume_ids;
  proto::NamePage& page = *get_outbox(session).mutable_name_page();
  for (auto entry = volume_ids.upper_bound(*after_name);
       entry != volume_ids.end() && page.names_size() < kNamePageSize; ++entry, ++visited_count) {
    if (is_import(context_.state, entry->second)) continue;
    if (session.confining_gateway.empty() ||
        gateways_.is_attached(*context_.state.volumes.find(entry->second),
                              session.confining_gateway) == true) {
      page.add_names(entry->first);
    }
  }
  context_.connections.get_throttle().add_cost(peer, visited_count / kNamesPerRoute);
}

}  // namespace buddy
