#include "control/routing/route_service.h"

#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "control/state/prefetch.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// Larger messages would come from BufferPool, whose pages a standby has never touched.
constexpr int kMaxRoutesPerMessage = 1000;
constexpr int kNamePageSize = 1000;
// After a push of many routes to many sessions, the next one waits, so that a failover does not
// send a packet to every client for every log record.
constexpr Duration kPushIntervalPerSession = 500us;
constexpr Duration kPushIntervalPerRoute = 40us;
constexpr Duration kMaxPushInterval = 100ms;

}  // namespace

RouteService::RouteService(LeaderContext& context)
    : context_(context), flush_timer_(context.runtime.create_timer([this] { flush_outboxes(); })) {
  // Every client subscribes again during the failovers that follow a takeover.
  subscribers_.reserve(context.state.volumes.size());
}

void RouteService::handle_request(ConnectionId connection, const proto::RouteRequest& request) {
  const ClusterState& state = context_.state;
  Session& session = sessions_[connection];
  session.connection = connection;
  if (validate_name("zone", request.zone())) session.zone = request.zone();
  context_.counts.set_route_lookup_count(context_.counts.route_lookup_count() +
                                         request.names_size() + request.volumes_size());
  if (is_bug_seeded("name_lookup_is_not_confirmed")) {
    answer_lookups(connection, request.names());
  } else if (!request.names().empty()) {
    // A successor may have created or deleted a volume. The next append proves that there is none.
    context_.queue.call_when_applied(
        [this, connection, names = request.names()] { answer_lookups(connection, names); });
  }
  for (int index = 0; index < request.volumes_size(); ++index) {
    prefetch_group(index, request.volumes_size(), [&](int next_index) {
      prefetch_object(state.volumes.find(VolumeId{request.volumes(next_index)}));
    });
    const uint64_t id = request.volumes(index);
    if (const Volume* volume = state.volumes.find(VolumeId{id})) {
      subscribe(session, volume->id);
      add_route(session, *volume, /*includes_name=*/false);
    } else if (VolumeId{id} <= state.last_volume_id && !state.unrecorded_volume_ids.contains(id)) {
      get_outbox(session).add_deleted_volumes(id);
    }
  }
  for (const uint64_t id : request.unsubscribed_volumes()) {
    if (session.volumes.erase(VolumeId{id}) != 0) remove_subscriber(session, VolumeId{id});
  }
  if (request.has_list_names_after()) add_name_page(session, request.list_names_after());
  // Each reply is then bounded by its request, and holds at most one page of names.
  flush_outbox(session);
}

void RouteService::answer_lookups(ConnectionId connection,
                                  const google::protobuf::RepeatedPtrField<std::string>& names) {
  const auto session_entry = sessions_.find(connection);
  if (session_entry == sessions_.end()) return;
  Session& session = session_entry->second;
  for (const std::string& name : names) {
    if (const auto snapshot = resolve_snapshot(context_.state, name)) {
      proto::Route& route = *get_outbox(session).add_routes();
      route.set_name(name);
      *route.mutable_snapshot() = *snapshot;
      const Volume& volume = *context_.state.volumes.find(VolumeId{snapshot->volume()});
      for (const proto::VolumeSnapshot& other : volume.get_lineage().snapshots()) {
        if (is_pending(other) || other.sequence() > snapshot->sequence()) break;
        *route.mutable_snapshot()->add_earlier_snapshots() = other;
      }
      continue;
    }
    const auto entry = context_.state.volume_ids.find(name);
    if (entry == context_.state.volume_ids.end()) {
      get_outbox(session).add_unknown_names(name);
      continue;
    }
    subscribe(session, entry->second);
    add_route(session, *context_.state.volumes.find(entry->second), /*includes_name=*/true);
  }
  flush_outbox(session);
}

void RouteService::handle_closed_connection(ConnectionId connection) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return;
  for (const VolumeId volume : entry->second.volumes) remove_subscriber(entry->second, volume);
  sessions_.erase(entry);
}

void RouteService::push_route(VolumeId id, const Volume* volume) {
  const auto entry = subscribers_.find(id);
  if (entry == subscribers_.end()) return;
  ++unpushed_route_count_;
  for (Session* session : entry->second) {
    if (volume != nullptr) {
      add_route(*session, *volume, /*includes_name=*/false);
    } else {
      session->volumes.erase(id);
      get_outbox(*session).add_deleted_volumes(to_integer(id));
    }
  }
  if (volume == nullptr) subscribers_.erase(entry);
}

void RouteService::announce_address(const Disk& disk) {
  for (auto& [connection, session] : sessions_) {
    if (!session.addresses.contains(disk)) continue;
    session.addresses.add_address(context_.runtime, disk, get_outbox(session), /*is_changed=*/true);
  }
}

std::string_view RouteService::get_client_zone(VolumeId volume) const {
  const auto entry = subscribers_.find(volume);
  return entry == subscribers_.end() ? std::string_view() : entry->second.front()->zone;
}

void RouteService::prefetch_subscribers(VolumeId volume) const {
  if (const auto entry = subscribers_.find(volume); entry != subscribers_.end()) {
    prefetch_object(&*entry);
  }
}

proto::RouteUpdate& RouteService::get_outbox(Session& session) {
  const proto::RouteUpdate* outbox = session.outbox;
  if (outbox != nullptr &&
      outbox->routes_size() + outbox->unknown_names_size() + outbox->deleted_volumes_size() >=
          kMaxRoutesPerMessage) {
    flush_outbox(session);
  }
  if (session.outbox == nullptr) {
    session.outbox = arena_.create_message<proto::RouteUpdate>();
    if (pending_connections_.empty())
      flush_timer_->start(std::max<Duration>(next_push_time_ - context_.runtime.get_time(), 0s));
    pending_connections_.push_back(session.connection);
  }
  return *session.outbox;
}

void RouteService::subscribe(Session& session, VolumeId volume) {
  if (session.volumes.insert(volume).second) subscribers_[volume].push_back(&session);
}

void RouteService::remove_subscriber(Session& session, VolumeId volume) {
  auto& subscribers = subscribers_[volume];
  subscribers.erase(std::ranges::find(subscribers, &session));
  if (subscribers.empty()) subscribers_.erase(volume);
}

void RouteService::add_route(Session& session, const Volume& volume, bool includes_name) {
  proto::RouteUpdate& outbox = get_outbox(session);
  session.addresses.add_address(context_.runtime, context_.get_disk(volume.primary), outbox);
  session.addresses.add_address(context_.runtime, context_.get_disk(volume.buddy), outbox);
  proto::Route& route = *outbox.add_routes();
  route.set_volume(to_integer(volume.id));
  if (includes_name) route.set_name(volume.name);
  route.set_epoch(to_integer(volume.epoch));
  route.set_primary(to_integer(volume.primary));
  route.set_buddy(to_integer(volume.buddy));
  route.set_size_bytes(volume.size_bytes);
  route.set_max_operations_per_second(volume.max_operations_per_second);
  route.set_max_bytes_per_second(volume.max_bytes_per_second);
}

void RouteService::add_name_page(Session& session, const std::string& after_name) {
  const auto& volume_ids = context_.state.volume_ids;
  proto::NamePage& page = *get_outbox(session).mutable_name_page();
  for (auto entry = volume_ids.upper_bound(after_name);
       entry != volume_ids.end() && page.names_size() < kNamePageSize; ++entry) {
    page.add_names(entry->first);
  }
}

void RouteService::flush_outbox(Session& session) {
  if (session.outbox == nullptr) return;
  context_.connections.send_message(session.connection, FrameType::kRouteUpdate,
                                    *std::exchange(session.outbox, nullptr));
}

void RouteService::flush_outboxes() {
  next_push_time_ =
      context_.runtime.get_time() +
      std::min<Duration>({kPushIntervalPerSession * pending_connections_.size(),
                          kPushIntervalPerRoute * std::exchange(unpushed_route_count_, 0),
                          kMaxPushInterval});
  for (const ConnectionId connection : std::exchange(pending_connections_, {})) {
    const auto entry = sessions_.find(connection);
    if (entry != sessions_.end()) flush_outbox(entry->second);
  }
  arena_.release_messages();
}

}  // namespace buddy
