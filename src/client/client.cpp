#include "client/client.h"

#include <algorithm>
#include <list>

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/balanced_read_session.h"
#include "client/cell_routes.h"
#include "client/client_context.h"
#include "client/client_timing.h"
#include "client/library_attacher.h"
#include "client/read_sessions.h"
#include "client/route_cache.h"
#include "client/shared_routes.h"
#include "client/volume_handles.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// How long reopen_volume waits for a controller, whose answer is preferred to the cached route.
constexpr Duration kRouteCacheDelay = 500ms;

constexpr Duration kDeletionCheckTimeout = 2s;

class NativeClient final : public Client, public ReadSessionSource {
 public:
  NativeClient(Runtime& runtime, ClientOptions options) : context_(runtime, std::move(options)) {
    context_.directory = create_route_source(runtime, context_.options);
    context_.link_timer = runtime.create_timer([this] { tick_links(); });
    context_.session_timer = runtime.create_timer([this] { tick_sessions(); });
  }

  void attach_volume(const std::string& name, bool is_forced,
                     Callback<std::shared_ptr<AttachedVolume>> callback) override {
    attacher_.attach_volume(name, is_forced, std::move(callback));
  }

  void open_volume(const std::string& name,
                   Callback<std::shared_ptr<OpenVolume>> callback) override {
    open_volume_in(name, kRootCell, std::move(callback));
  }

  void reopen_volume(const std::string& name, VolumeId volume,
                     Callback<std::shared_ptr<OpenVolume>> callback) override {
    const uint64_t number = context_.allocate_number();
    const auto finish = [this, number, callback](const Result<std::shared_ptr<OpenVolume>>& open) {
      if (const auto timer = reopen_timers_.extract(number)) callback(open);
    };
    reopen_timers_[number] = context_.runtime.create_timer([=, this] {
      if (const auto cached = open_cached_route(name, volume)) finish(cached);
    });
    reopen_timers_[number]->start(kRouteCacheDelay);
    open_volume_in(name, get_cell(volume),
                   [=, this](const Result<std::shared_ptr<OpenVolume>>& open) {
                     const bool is_unanswered = !open && is_retryable(open.error().code);
                     const auto cached = is_unanswered ? open_cached_route(name, volume) : nullptr;
                     finish(cached ? cached : open);
                   });
  }

  std::shared_ptr<OpenVolume> open_cached_route(const std::string& name, VolumeId volume) override {
    const proto::RouteUpdate* cached = route_cache_.find_route(volume);
    if (cached == nullptr || cached->routes(0).name() != name) return nullptr;
    const auto session = sessions_.find(volume);
    if (session != sessions_.end() && is_of_other_cluster(*session->second, cached->routes(0))) {
      return nullptr;
    }
    for (const proto::DiskAddress& address : cached->addresses()) {
      if (context_.addresses[DiskId{address.disk()}].empty()) use_address(address);
    }
    return open_route(cached->routes(0));
  }

  // The subscription is short, because it ties the client to the cluster that answers.
  void check_deletion(VolumeId volume, const std::function<void()>& on_deleted) override {
    DeletionCheck& check = deletion_checks_[volume];
    check.callbacks.push_back(on_deleted);
    if (check.timer != nullptr) return;
    check.timer = context_.runtime.create_timer([this, volume] {
      const auto session = sessions_.find(volume);
      if (session == sessions_.end() || session->second->is_closed())
        context_.directory->unsubscribe(volume);
      deletion_checks_.erase(volume);
    });
    check.timer->start(kDeletionCheckTimeout);
    context_.directory->subscribe(volume);
  }

  void change_attachments(const std::string& name, proto::AttachmentChange change,
                          Callback<proto::AttachmentResult> callback) override {
    look_up_volume_route(name, [=, this](const Result<proto::Route>& route) {
      if (!route) return callback(tl::unexpected(route.error()));
      send_command(*route, make_change_request(change), callback);
    });
  }

  void reserve_volume(const std::string& name, VolumeId expected_id, bool is_forced,
                      Callback<VolumeReservation> callback) override {
    look_up_expected_route(name, expected_id, [=, this](const Result<proto::Route>& route) {
      if (!route) return callback(tl::unexpected(route.error()));
      const VolumeId volume{route->volume()};
      send_command<VolumeReservation>(
          *route, {.operation = Operation::kReserve, .flags = is_forced ? kForceFlag : 0},
          [volume, callback](Result<VolumeReservation> reservation) {
            if (reservation) reservation->volume = volume;
            callback(std::move(reservation));
          });
    });
  }

  void request_reconnect(const std::string& name, VolumeId expected_id,
                         Callback<void> callback) override {
    look_up_expected_route(name, expected_id, [this, callback](const Result<proto::Route>& route) {
      if (!route) return callback(tl::unexpected(route.error()));
      send_command<void>(
          *route, {.operation = Operation::kRequestReconnect, .argument = route->size_bytes()},
          callback);
    });
  }

  void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) override {
    look_up_volume_route(name, [callback = std::move(callback)](Result<proto::Route> route) {
      if (!route) return callback(tl::unexpected(std::move(route.error())));
      callback(VolumeInfo{.id = VolumeId{route->volume()},
                          .cluster_id = route->cluster_id(),
                          .size_bytes = route->size_bytes()});
    });
  }

  void list_volumes(Callback<std::vector<std::string>> callback) override {
    context_.directory->list_names(std::move(callback));
  }

  AcknowledgementMap list_acknowledgements() const override { return context_.acknowledgements; }

  void add_acknowledgement(uint64_t cluster_id, VolumeId volume,
                           const Acknowledgement& acknowledgement) override {
    const auto entry = sessions_.find(volume);
    if (entry != sessions_.end() && !entry->second->is_closed() &&
        entry->second->get_info().cluster_id == cluster_id) {
      return entry->second->add_acknowledgement(acknowledgement);
    }
    context_.acknowledgements[{cluster_id, volume}].merge(acknowledgement);
  }

  void look_up_route(const std::string& name, RouteSource::RouteCallback callback) override {
    context_.directory->look_up(name, kRootCell, std::move(callback));
  }

  std::shared_ptr<ReadSession> open_read_session(VolumeId volume) override {
    // The session subscribes to the rest of the route. Each snapshot has its own size.
    proto::Route route;
    route.set_volume(to_integer(volume));
    route.set_name(fmt::format("#{}", volume));
    route.set_size_bytes(kMaxVolumeBytes);
    if (!context_.options.reads_snapshots_from_buddies) return open_route(route);
    return std::make_shared<BalancedReadSession>(context_, open_route(route));
  }

  void close_route_cache() override { route_cache_.close_file(); }

  void collect_metrics(MetricList& metrics) const override {
    const ClientCounters& counters = context_.counters;
    add_metric(metrics, "buddy_client_attached_volumes", "Volumes that are open.",
               sessions_.size());
    add_metric(metrics, "buddy_client_server_links", "Servers that this client uses.",
               context_.links.size());
    add_metric(metrics, "buddy_client_unreachable_servers", "Used servers that do not answer.",
               std::ranges::count_if(
                   context_.links, [](const auto& link) { return link.second.is_unreachable(); }));
    add_metric(metrics, "buddy_client_refusals_total", "Retryable refusals by servers.",
               counters.refusal_count);
    add_metric(metrics, "buddy_client_abandoned_attempts_total",
               "Attempts that were given up without a reply.", counters.abandoned_attempt_count);
    add_metric(metrics, "buddy_client_timeouts_total", "Requests that exceeded the I/O timeout.",
               counters.timeout_count);
    add_metric(metrics, "buddy_client_handover_requests_total",
               "Requests that a buddy take over from its primary.",
               counters.handover_request_count);
  }

 private:
  struct DeletionCheck {
    std::vector<std::function<void()>> callbacks;
    std::unique_ptr<Timer> timer;
  };

  std::unique_ptr<RouteSource> create_route_source(Runtime& runtime, const ClientOptions& options) {
    RouteSource::Handlers handlers{
        .on_address = std::bind_front(&NativeClient::handle_address, this),
        .on_route = std::bind_front(&NativeClient::handle_route, this),
        .on_deleted = std::bind_front(&NativeClient::handle_deletion, this),
        .on_leader_silent = std::bind_front(&NativeClient::probe_primaries, this)};
    return options.shared_routes != nullptr
               ? options.shared_routes->create_source(runtime, options, std::move(handlers))
               : std::make_unique<CellRoutes>(runtime, options, std::move(handlers));
  }

  void open_volume_in(const std::string& name, CellId expected_cell,
                      Callback<std::shared_ptr<OpenVolume>> callback) {
    const auto open = [this, callback = std::move(callback)](const Result<proto::Route>& route) {
      if (!route) return callback(tl::unexpected(route.error()));
      route_cache_.store_route(*route);
      callback(open_route(*route));
    };
    look_up_volume_route(name, open, expected_cell);
  }

  void look_up_volume_route(const std::string& name, RouteSource::RouteCallback callback,
                            CellId expected_cell = kRootCell) {
    context_.directory->look_up(
        name, expected_cell, [name, callback = std::move(callback)](Result<proto::Route> route) {
          if (!route || !route->has_snapshot()) return callback(std::move(route));
          callback(make_error(ErrorCode::kNotFound, "'{}' is a snapshot, expected a volume", name));
        });
  }

  void look_up_expected_route(const std::string& name, VolumeId expected_id,
                              RouteSource::RouteCallback callback) {
    look_up_volume_route(name, [=, callback = std::move(callback)](Result<proto::Route> route) {
      const Result<> identity =
          route ? check_volume_id(name, VolumeId{route->volume()}, expected_id) : Result<>();
      callback(identity ? std::move(route) : tl::unexpected(identity.error()));
    });
  }

  std::shared_ptr<VolumeHandle> open_route(const proto::Route& route) {
    const VolumeId volume{route.volume()};
    close_if_of_other_cluster(route);
    std::shared_ptr<VolumeHandle> handle = open_volumes_[volume].lock();
    if (handle != nullptr && !handle->get_info().is_closed) return handle;
    std::shared_ptr<VolumeSession>& session = sessions_[volume];
    if (session != nullptr) session->unlink();
    session = std::make_shared<VolumeSession>(context_, active_sessions_, route);
    open_volumes_[volume] = handle = std::make_shared<VolumeHandle>(context_.runtime, session);
    return handle;
  }

  static bool is_of_other_cluster(const VolumeSession& session, const proto::Route& route) {
    const uint64_t cluster_id = session.get_info().cluster_id;
    return cluster_id != 0 && route.cluster_id() != 0 && cluster_id != route.cluster_id();
  }

  // A cached route may precede the controllers' first answer, and be that of an earlier cluster.
  void close_if_of_other_cluster(const proto::Route& route) {
    const auto session = sessions_.find(VolumeId{route.volume()});
    if (session != sessions_.end() && is_of_other_cluster(*session->second, route)) {
      session->second->close({ErrorCode::kNotFound, "the volume belongs to an earlier cluster"});
    }
  }

  // Keeps the volume open until `request` has finished.
  template <typename Value>
  void send_command(const proto::Route& route, VolumeRequest request, Callback<Value> callback) {
    const auto handle = command_handles_.insert(command_handles_.end(), open_route(route));
    request.callback = Callback<Value>([this, handle, callback](Result<Value> result) {
      command_handles_.erase(handle);
      callback(std::move(result));
    });
    (*handle)->submit(std::move(request));
  }

  void handle_address(const proto::DiskAddress& entry) {
    route_cache_.store_address(entry);
    use_address(entry);
  }

  void use_address(const proto::DiskAddress& entry) {
    context_.addresses[DiskId{entry.disk()}] = entry.address();
    context_.runtime.prefetch_address(entry.address(), entry.hint());
  }

  void handle_route(const proto::Route& route) {
    route_cache_.store_route(route);
    close_if_of_other_cluster(route);
    const auto entry = sessions_.find(VolumeId{route.volume()});
    if (entry != sessions_.end()) entry->second->apply_route(route);
  }

  void handle_deletion(VolumeId volume) {
    route_cache_.remove_route(volume);
    if (const auto check = deletion_checks_.find(volume); check != deletion_checks_.end()) {
      for (const auto& callback : std::exchange(check->second.callbacks, {})) callback();
    }
    const auto entry = sessions_.find(volume);
    if (entry == sessions_.end()) return;
    entry->second->close({ErrorCode::kNotFound,
                          fmt::format("volume '{}' has been deleted", entry->second->get_name())});
  }

  // Without a leader, nothing tells an idle library client that its primary's probe is unanswered,
  // or an idle reader that a new epoch's primary does not know it.
  void probe_primaries() {
    for (const auto& [volume, session] : sessions_) {
      session->probe_primary();
      session->announce_readers();
    }
  }

  void tick_links() {
    std::erase_if(context_.links, [](const auto& link) { return link.second.is_obsolete(); });
    // They take turns, because a slow client admits few reconnects.
    auto link = context_.links.upper_bound(last_reconnected_disk_);
    for (size_t count = context_.links.size(); count > 0; --count, ++link) {
      if (link == context_.links.end()) link = context_.links.begin();
      if (link->second.handle_tick()) last_reconnected_disk_ = link->first;
    }
  }

  void tick_sessions() {
    const MonotonicTime now = context_.runtime.get_time();
    for (auto next = active_sessions_.begin(); next != active_sessions_.end();) {
      VolumeSession& session = *next++;
      if (session.handle_tick(now)) continue;
      session.unlink();
      if (!session.is_closed()) continue;
      open_volumes_.erase(session.get_info().id);
      sessions_.erase(session.get_info().id);
    }
    if (!active_sessions_.empty()) schedule_tick(*context_.session_timer);
  }

  ClientContext context_;
  DiskId last_reconnected_disk_{};
  VolumeSession::ActiveList active_sessions_;
  boost::unordered_flat_map<VolumeId, std::shared_ptr<VolumeSession>> sessions_;
  boost::unordered_flat_map<VolumeId, std::weak_ptr<VolumeHandle>> open_volumes_;
  std::list<std::shared_ptr<VolumeHandle>> command_handles_;
  RouteCache route_cache_{context_.runtime, context_.options.route_cache_path};
  std::map<uint64_t, std::unique_ptr<Timer>> reopen_timers_;
  std::map<VolumeId, DeletionCheck> deletion_checks_;
  LibraryAttacher attacher_{context_, *this};
};

}  // namespace

std::unique_ptr<ReadSessionSource> create_read_session_source(Runtime& runtime,
                                                              ClientOptions options) {
  return std::make_unique<NativeClient>(runtime, std::move(options));
}

std::unique_ptr<Client> create_client(Runtime& runtime, ClientOptions options) {
  return std::make_unique<NativeClient>(runtime, std::move(options));
}

}  // namespace buddy
