#include "client/client.h"

#include <algorithm>
#include <list>

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/client_context.h"
#include "client/client_timing.h"
#include "client/read_sessions.h"
#include "client/route_directory.h"
#include "client/shared_routes.h"
#include "client/volume_session.h"

namespace buddy {
namespace {

uint32_t encode_options(const ClaimOptions& options) {
  return (options.is_forced ? kForceFlag : 0) | (options.has_other_writer ? kOtherWriterFlag : 0) |
         (options.may_be_last_writer ? kLastWriterFlag : 0);
}

// The application's reference to a session, which outlives it to detach in the background.
class VolumeHandle final : public OpenVolume, public ReadSession {
 public:
  VolumeHandle(Runtime& runtime, std::shared_ptr<VolumeSession> session)
      : completions_(runtime, run_callback), session_(std::move(session)) {}
  ~VolumeHandle() override { session_->release(); }

  void start(const AttachOptions& options, VolumeRequest request) {
    session_->start(completions_, options, std::move(request));
  }

  void start_reading(const AttachOptions& options = {}) {
    session_->start_reading(completions_, options);
  }
  void submit(VolumeRequest request) override { session_->submit(std::move(request)); }

  VolumeInfo get_info() const override { return session_->get_info(); }

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    session_->submit({Operation::kRead, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void read_pieces(uint64_t offset_bytes, uint64_t length_bytes,
                   Callback<BufferList> callback) override {
    session_->submit({Operation::kRead, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    const uint64_t length_bytes = data.size();
    session_->submit(
        {Operation::kWrite, offset_bytes, length_bytes, std::move(data), std::move(callback)});
  }

  void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                    Callback<void> callback) override {
    session_->submit({Operation::kZero, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void provision_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<void> callback) override {
    session_->submit({Operation::kWrite, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<std::vector<BlockStatus>> callback) override {
    session_->submit(
        {Operation::kBlockStatus, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void request_claim(const ClaimOptions& options, Callback<ClaimGrant> callback) override {
    session_->submit({.operation = Operation::kRequestClaim,
                      .data = Buffer::copy_from(encode_struct(options.request)),
                      .callback = std::move(callback),
                      .flags = encode_options(options)});
  }

  void record_client(const ClientRecord& record, Callback<void> callback) override {
    session_->submit({.operation = Operation::kRecordClient,
                      .data = Buffer::copy_from(encode_struct(record)),
                      .callback = std::move(callback)});
  }

  void attach(const WriteClaim& claim, const ClaimOptions& options,
              Callback<void> callback) override {
    session_->submit({.operation = Operation::kAttach,
                      .data = encode_claim(claim),
                      .callback = std::move(callback),
                      .flags = encode_options(options)});
  }

  void inspect_attachment(bool is_idle, bool has_no_writer,
                          Callback<AttachmentStatus> callback) override {
    session_->submit({.operation = Operation::kInspect,
                      .callback = std::move(callback),
                      .flags = (is_idle ? kIdleFlag : 0) | (has_no_writer ? kNoWriterFlag : 0)});
  }

  void announce_moved_owner(uint64_t owner, bool is_standby,
                            Callback<AttachmentStatus> callback) override {
    session_->set_moved_owner(owner, is_standby);
    session_->submit({.operation = Operation::kInspect,
                      .callback = std::move(callback),
                      .flags = session_->get_idle_flags()});
  }

  void set_reconnect_handler(std::function<void()> handler) override {
    session_->set_reconnect_handler(std::move(handler));
  }

  void abandon_writes() override { session_->abandon_writes(); }

  void detach(Callback<void> callback) override {
    session_->submit({.operation = Operation::kDetach, .callback = std::move(callback)});
  }

 private:
  CompletionQueue<VolumeRequest> completions_;
  std::shared_ptr<VolumeSession> session_;
};

VolumeRequest make_control_request(const AttachmentCommand& command, uint64_t size_bytes) {
  switch (command.kind) {
    case AttachmentCommand::Kind::kAllowHandover:
      return {.operation = Operation::kAllowHandover,
              .argument = static_cast<uint64_t>(command.timeout.count())};
    case AttachmentCommand::Kind::kForgetClients:
      return {.operation = Operation::kForgetClients};
    case AttachmentCommand::Kind::kForgetClientsByForce:
      return {.operation = Operation::kForgetClients, .flags = kForceFlag};
    case AttachmentCommand::Kind::kRevokeHandover:
      return {.operation = Operation::kAllowHandover};
    case AttachmentCommand::Kind::kRequestReconnect:
      return {.operation = Operation::kRequestReconnect, .argument = size_bytes};
    case AttachmentCommand::Kind::kReserve:
      return {.operation = Operation::kReserve};
    case AttachmentCommand::Kind::kReserveForRollback:
      return {.operation = Operation::kReserve, .argument = kCountDisconnectedReaders};
    case AttachmentCommand::Kind::kReserveByForce:
      return {.operation = Operation::kReserve, .flags = kForceFlag};
    case AttachmentCommand::Kind::kReserveForForcedDeletion:
      return {.operation = Operation::kReserve, .argument = kIgnoreAllClients, .flags = kForceFlag};
    default:
      return {.operation = Operation::kInspect};
  }
}

class NativeClient final : public Client, public ReadSessionSource {
 public:
  NativeClient(Runtime& runtime, ClientOptions options) : context_(runtime, std::move(options)) {
    context_.directory = create_route_source(runtime, context_.options);
    context_.link_timer = runtime.create_timer([this] { tick_links(); });
    context_.session_timer = runtime.create_timer([this] { tick_sessions(); });
    drain_timer_ = runtime.create_timer([this] {
      for (const std::function<void()>& retry : std::exchange(deferred_sessions_, {})) retry();
    });
  }

  void attach_volume(const std::string& name, bool is_forced,
                     Callback<std::shared_ptr<AttachedVolume>> callback) override {
    const MonotonicTime start_time = context_.runtime.get_time();
    look_up_for_session(name,
                        [=, this, callback = std::move(callback)](Result<proto::Route> route) {
                          if (!route) return callback(tl::unexpected(std::move(route.error())));
                          start_attach(*route, {.is_forced = is_forced},
                                       context_.runtime.get_time() - start_time, callback);
                        });
  }

  void open_volume(const std::string& name,
                   Callback<std::shared_ptr<OpenVolume>> callback) override {
    look_up_for_session(
        name, [this, callback = std::move(callback)](const Result<proto::Route>& route) {
          callback(route.and_then([this](const proto::Route& found) { return open_route(found); }));
        });
  }

  void control_attachment(const std::string& name, const AttachmentCommand& command,
                          Callback<AttachmentStatus> callback) override {
    look_up_for_session(
        name, [this, command, callback = std::move(callback)](Result<proto::Route> route) {
          if (!route) return callback(tl::unexpected(std::move(route.error())));
          if (command.kind == AttachmentCommand::Kind::kAllowHandover &&
              (command.timeout < 1s || command.timeout > kMaxHandoverTimeout)) {
            return callback(make_error(ErrorCode::kInvalidArgument,
                                       "the handover timeout is {} s, expected 1 s to {} h",
                                       command.timeout.count(), kMaxHandoverTimeout / 1h));
          }
          start_session<AttachmentStatus>(
              *route, {}, make_control_request(command, route->size_bytes()),
              [callback](Result<AttachmentStatus> status, std::shared_ptr<AttachedVolume> volume) {
                volume.reset();
                callback(std::move(status));
              });
        });
  }

  void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) override {
    look_up_volume_route(name, [callback = std::move(callback)](Result<proto::Route> route) {
      if (!route) return callback(tl::unexpected(std::move(route.error())));
      callback(VolumeInfo{.id = VolumeId{route->volume()}, .size_bytes = route->size_bytes()});
    });
  }

  void list_volumes(Callback<std::vector<std::string>> callback) override {
    context_.directory->list_names(std::move(callback));
  }

  void look_up_route(const std::string& name, RouteSource::RouteCallback callback) override {
    context_.directory->look_up(name, std::move(callback));
  }

  std::shared_ptr<ReadSession> open_read_session(VolumeId volume) override {
    // The session subscribes to the rest of the route. Each snapshot has its own size.
    proto::Route route;
    route.set_volume(to_integer(volume));
    route.set_name(fmt::format("#{}", volume));
    route.set_size_bytes(kMaxVolumeBytes);
    std::shared_ptr<VolumeSession>& session = sessions_[volume];
    if (session != nullptr) session->unlink();
    session = std::make_shared<VolumeSession>(context_, active_sessions_, route);
    const auto handle = std::make_shared<VolumeHandle>(context_.runtime, session);
    handle->start_reading();
    return handle;
  }

  void collect_metrics(MetricList& metrics) const override {
    const ClientCounters& counters = context_.counters;
    add_metric(metrics, "buddy_client_attached_volumes",
               "Volumes that are attached, attaching or detaching.", sessions_.size());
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
  std::unique_ptr<RouteSource> create_route_source(Runtime& runtime, const ClientOptions& options) {
    RouteSource::Handlers handlers{
        .on_address = std::bind_front(&NativeClient::handle_address, this),
        .on_route = std::bind_front(&NativeClient::handle_route, this),
        .on_deleted = std::bind_front(&NativeClient::handle_deletion, this),
        .on_leader_silent = std::bind_front(&NativeClient::probe_primaries, this)};
    return options.shared_routes != nullptr
               ? options.shared_routes->create_source(runtime, options, std::move(handlers))
               : std::make_unique<RouteDirectory>(runtime, options, std::move(handlers));
  }

  void look_up_volume_route(const std::string& name, RouteSource::RouteCallback callback) {
    context_.directory->look_up(
        name, [name, callback = std::move(callback)](Result<proto::Route> route) {
          if (!route || !route->has_snapshot()) return callback(std::move(route));
          callback(make_error(ErrorCode::kNotFound, "'{}' is a snapshot, expected a volume", name));
        });
  }

  // A new session replaces a detaching one, so it waits until that one's requests have finished.
  // Their own timeouts bound the wait.
  void look_up_for_session(const std::string& name, RouteSource::RouteCallback callback) {
    look_up_volume_route(
        name, [this, name, callback = std::move(callback)](Result<proto::Route> route) {
          const auto session = route ? sessions_.find(VolumeId{route->volume()}) : sessions_.end();
          if (session == sessions_.end() || !session->second->is_draining()) {
            return callback(std::move(route));
          }
          deferred_sessions_.emplace_back(
              [this, name, callback] { look_up_for_session(name, callback); });
          schedule_tick(*drain_timer_);
        });
  }

  Result<std::shared_ptr<OpenVolume>> open_route(const proto::Route& route) {
    const VolumeId volume{route.volume()};
    std::shared_ptr<VolumeHandle> handle = open_volumes_[volume].lock();
    if (handle != nullptr && !handle->get_info().is_closed) return handle;
    AttachOptions options{.is_reader = true};
    auto session = replace_session(route, options);
    RETURN_IF_ERROR(session);
    open_volumes_[volume] = handle =
        std::make_shared<VolumeHandle>(context_.runtime, std::move(*session));
    handle->start_reading(options);
    return handle;
  }

  Result<std::shared_ptr<VolumeSession>> replace_session(const proto::Route& route,
                                                         AttachOptions& options) {
    std::shared_ptr<VolumeSession>& session = sessions_[VolumeId{route.volume()}];
    if (session != nullptr && !session->is_closed()) {
      if (!session->is_detaching()) {
        return make_error(ErrorCode::kAttachedElsewhere,
                          "volume '{}' is already attached to this client", route.name());
      }
      // The new session takes over the unfinished detach, so there is no need to wait for it.
      options.previous_generation = session->get_generation();
      session->close(
          {ErrorCode::kFenced, fmt::format("volume '{}' has been attached again", route.name())});
    }
    if (session != nullptr) session->unlink();
    return session = std::make_shared<VolumeSession>(context_, active_sessions_, route);
  }

  void start_attach(const proto::Route& route, const AttachOptions& options,
                    Duration lookup_duration,
                    const Callback<std::shared_ptr<AttachedVolume>>& callback) {
    const auto lookup_ms = static_cast<uint64_t>(lookup_duration / 1ms);
    start_session<void>(route, options, {.operation = Operation::kAttach, .argument = lookup_ms},
                        [callback](Result<> result, std::shared_ptr<AttachedVolume> volume) {
                          if (result) return callback(std::move(volume));
                          volume.reset();
                          callback(tl::unexpected(std::move(result.error())));
                        });
  }

  // Calls `callback` with the result of the session's first request, and the session's handle.
  template <typename Value, typename Handler>
  void start_session(const proto::Route& route, AttachOptions options, VolumeRequest request,
                     Handler callback) {
    const auto session = replace_session(route, options);
    if (!session) return callback(tl::unexpected(session.error()), nullptr);
    const auto entry = attaching_volumes_.insert(
        attaching_volumes_.end(), std::make_shared<VolumeHandle>(context_.runtime, *session));
    request.callback = Callback<Value>([this, entry, callback](Result<Value> result) {
      std::shared_ptr<AttachedVolume> volume = std::move(*entry);
      attaching_volumes_.erase(entry);
      callback(std::move(result), std::move(volume));
    });
    (*entry)->start(options, std::move(request));
  }

  void handle_address(const proto::DiskAddress& entry) {
    context_.addresses[DiskId{entry.disk()}] = entry.address();
    context_.runtime.prefetch_address(entry.address(), entry.hint());
  }

  void handle_route(const proto::Route& route) {
    const auto entry = sessions_.find(VolumeId{route.volume()});
    if (entry != sessions_.end()) entry->second->apply_route(route);
  }

  void handle_deletion(VolumeId volume) {
    const auto entry = sessions_.find(volume);
    if (entry == sessions_.end()) return;
    entry->second->close({ErrorCode::kNotFound,
                          fmt::format("volume '{}' has been deleted", entry->second->get_name())});
  }

  // Without a leader, nothing tells an idle holder that its primary's probe is unanswered, or an
  // idle reader that a new epoch's primary does not know it.
  void probe_primaries() {
    for (const auto& [volume, session] : sessions_) {
      session->probe_primary();
      session->announce_client();
    }
  }

  void tick_links() {
    std::erase_if(context_.links, [](const auto& link) { return link.second.is_obsolete(); });
    for (auto& [disk, link] : context_.links) link.handle_tick();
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
  VolumeSession::ActiveList active_sessions_;
  boost::unordered_flat_map<VolumeId, std::shared_ptr<VolumeSession>> sessions_;
  boost::unordered_flat_map<VolumeId, std::weak_ptr<VolumeHandle>> open_volumes_;
  std::list<std::shared_ptr<VolumeHandle>> attaching_volumes_;
  std::vector<std::function<void()>> deferred_sessions_;
  std::unique_ptr<Timer> drain_timer_;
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
