#include "client/route_directory.h"

#include "client/client_timing.h"
#include "common/log.h"
#include "common/version.h"
#include "rpc/admin.pb.h"
#include "rpc/rights.h"
#include "rpc/route_limits.h"

namespace buddy {
namespace {

constexpr Duration kProcessReportInterval = 1s;
// Also precedes the first request, so that a usual takeover causes none.
constexpr Duration kStandbyRequestInterval = 500ms;
// The leader sends a frame every second. The rest of kClientPresenceTimeout is for a reconnect.
constexpr Duration kLeaderSilenceTimeout = 1500ms;
constexpr Duration kSilenceReportInterval = 500ms;

// Protobuf rejects a whole message for one string that is not UTF-8.
bool is_transmittable_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxLookupNameBytes &&
         std::ranges::all_of(name, [](char letter) { return letter >= ' ' && letter <= '~'; });
}

}  // namespace

Error make_unknown_volume_error(const std::string& name) {
  return {ErrorCode::kNotFound, fmt::format("volume '{}' does not exist", name)};
}

RouteDirectory::RouteDirectory(Runtime& runtime, const ClientOptions& options, Handlers handlers,
                               CellId cell)
    : runtime_(runtime),
      expected_cell_(options.cells.empty() ? std::nullopt : std::optional(cell)),
      credential_(options.credential),
      zone_(options.zone),
      timeout_(std::min(options.io_timeout, kMaxSetupTimeout)),
      get_submit_delay_(options.get_submit_delay),
      serve_request_(options.serve_request),
      handlers_(std::move(handlers)),
      send_timer_(runtime.create_timer([this] { send_requests(); })),
      standby_timer_(runtime.create_timer([this] { send_standby_requests(); })),
      expiry_timer_(runtime.create_timer([this] { expire_lookups(); })),
      silence_timer_(runtime.create_timer([this] { check_leader_silence(); })),
      callbacks_(runtime, [](std::function<void()>& callback) { callback(); }),
      connection_(connect_controllers(
          runtime, options.controller_addresses, options.credential,
          {.on_session_started = [this] { start_session(); },
           .on_frame = [this](Frame& frame) { handle_frame(frame); },
           .on_connected = [this](Channel& channel) { send_subscriptions(channel); },
           .on_standby_frame = [this](Frame& frame) { handle_standby_frame(frame); }})) {
  if (handlers_.on_leader_silent) silence_timer_->start(kLeaderSilenceTimeout);
  if (options.gateway_name.empty()) return;
  process_report_.mutable_process()->set_name(options.gateway_name);
  process_report_.mutable_process()->set_address(options.gateway_address);
  process_report_.mutable_process()->set_version(get_product_version());
  process_report_.mutable_process()->set_newest_cluster_version(runtime.get_versions().max);
  report_timer_ = runtime.create_timer([this] { send_process_report(); });
  report_timer_->start(kProcessReportInterval);
}

void RouteDirectory::send_process_report() {
  report_timer_->start(kProcessReportInterval);
  connection_->send_to_leader(FrameType::kProcessReport, process_report_);
  connection_->send_to_standbys(FrameType::kProcessReport, process_report_);
}

void RouteDirectory::look_up(const std::string& name, AnswerCallback callback) {
  if (!is_transmittable_name(name)) {
    return callbacks_.push([callback = std::move(callback)] {
      callback(make_error(ErrorCode::kNotFound,
                          "a volume name has 1 to {} printable ASCII characters",
                          kMaxLookupNameBytes));
    });
  }
  const auto [lookup, is_new] = lookups_.try_emplace(name);
  lookup->second.push_back({compute_deadline(runtime_.get_time(), timeout_, get_submit_delay_),
                            std::move(callback), !is_new && !unsent_names_.contains(name)});
  if (!is_new) return;
  unsent_names_.insert(name);
  send_timer_->start(Duration::zero());
  schedule_tick(*expiry_timer_);
}

void RouteDirectory::list_names(ListCallback callback) {
  listings_.push_back({compute_deadline(runtime_.get_time(), timeout_, get_submit_delay_),
                       std::move(callback),
                       {}});
  send_timer_->start(Duration::zero());
  schedule_tick(*expiry_timer_);
}

void RouteDirectory::subscribe(VolumeId volume) {
  subscriptions_.insert(volume);
  mark_changed(volume);
}

void RouteDirectory::unsubscribe(VolumeId volume) {
  subscriptions_.erase(volume);
  mark_changed(volume);
}

void RouteDirectory::report_contested_volume(VolumeId volume) {
  proto::RouteRequest request;
  request.set_zone(zone_);
  request.add_contested_volumes(to_integer(volume));
  connection_->send_to_leader(FrameType::kRouteRequest, request);
}

void RouteDirectory::report_stalled_volume(VolumeId volume) {
  if (!has_session()) return;
  stalled_volumes_.insert(volume);
  send_timer_->start(Duration::zero());
}

void RouteDirectory::check_leader_silence() {
  const MonotonicTime now = runtime_.get_time();
  const MonotonicTime deadline = connection_->get_last_receive_time() + kLeaderSilenceTimeout;
  if (now < deadline) return silence_timer_->start(deadline - now);
  silence_timer_->start(kSilenceReportInterval);
  if (has_subscriptions()) handlers_.on_leader_silent();
}

void RouteDirectory::expire_lookups() {
  if (lookups_.empty() && listings_.empty()) return;
  schedule_tick(*expiry_timer_);
  MonotonicTime now = runtime_.get_time();
  if (!has_session() && !absence_start_time_) absence_start_time_ = now;
  if (!has_session() && is_refusal(connection_->get_last_error())) now = MonotonicTime::max();
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    auto& [name, lookup] = *entry;
    const auto is_expired = [&](const Waiter& waiter) { return waiter.deadline <= now; };
    for (Waiter& waiter : lookup) {
      if (is_expired(waiter)) finish_waiter(waiter, tl::unexpected(make_lookup_error()));
    }
    std::erase_if(lookup, is_expired);
    if (lookup.empty() && unsent_names_.erase(name) == 0) expired_requests_.insert(name);
    entry = lookup.empty() ? lookups_.erase(entry) : std::next(entry);
  }
  while (!listings_.empty() && listings_.front().deadline <= now) {
    finish_listing(tl::unexpected(make_lookup_error()));
    is_page_obsolete_ = is_page_requested_;
  }
}

void RouteDirectory::send_subscriptions(Channel& channel) {
  if (report_timer_) channel.send_message(FrameType::kProcessReport, process_report_);
  for (auto volume = subscriptions_.begin(); volume != subscriptions_.end();) {
    proto::RouteRequest request;
    request.set_zone(zone_);
    for (size_t count = 0; count < kMaxRouteRequestEntries && volume != subscriptions_.end();
         ++count)
      request.add_volumes(to_integer(*volume++));
    channel.send_message(FrameType::kRouteRequest, request);
  }
}

void RouteDirectory::start_session() {
  for (const auto& [name, lookup] : lookups_) unsent_names_.insert(name);
  expired_requests_.clear();
  absence_start_time_.reset();
  is_page_requested_ = false;
  is_page_obsolete_ = false;
  if (report_timer_ != nullptr) report_timer_->start(Duration::zero());
  send_timer_->start(Duration::zero());
}

Result<> RouteDirectory::accept_cluster(const proto::RouteUpdate& update) {
  if (!cluster_id_ || subscriptions_.empty()) cluster_id_ = update.cluster_id();
  if (cluster_id_ == update.cluster_id()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the controllers lead another cluster than that of this client's open volumes: restore "
      "the control plane, or restart this client or gateway");
}

void RouteDirectory::refuse_answers(const proto::RouteUpdate& update, const Error& reason) {
  const auto error = tl::unexpected(reason);
  for (const proto::Route& route : update.routes()) {
    if (!route.name().empty()) handle_answer(route.name(), error);
  }
  for (const std::string& name : update.unknown_names()) handle_answer(name, error);
  for (const std::string& name : update.denied_names()) handle_answer(name, error);
  for (const auto& referral : update.referrals()) handle_answer(referral.name(), error);
  if (update.has_name_page() && is_page_requested_) handle_name_page(error);
}

void RouteDirectory::handle_relayed_request(const Frame& frame) {
  proto::AdminRequest request;
  if (!serve_request_ || !frame.decode_message(request)) return;
  const auto send_reply = [this,
                           id = request.request_id()](const Result<proto::AdminReply>& result) {
    proto::AdminReply reply = result.value_or(proto::AdminReply());
    reply.set_request_id(id);
    if (!result) {
      reply.set_error_code(to_integer(result.error().code));
      reply.set_error_message(result.error().message);
    }
    connection_->send_to_leader(FrameType::kAdminReply, reply);
  };
  serve_request_(request, lifetime_.guard(send_reply));
}

void RouteDirectory::handle_frame(Frame& frame) {
  if (frame.type == FrameType::kAdminRequest) return handle_relayed_request(frame);
  proto::RouteUpdate update;
  if (frame.type != FrameType::kRouteUpdate || !frame.decode_message(update)) {
    return log_event(LogLevel::kWarning, "invalid_route_update", "frame_type={}", frame.type);
  }
  // A session sends each address once, and disk identifiers are unique across clusters.
  for (const proto::DiskAddress& address : update.addresses()) handlers_.on_address(address);
  // Another cell would deny the names of the expected one.
  const CellId cell = connection_->get_cell();
  const Result<> result = check_listed_cell(expected_cell_.value_or(cell), cell).and_then([&] {
    return accept_cluster(update);
  });
  if (!result) return refuse_answers(update, result.error());
  for (proto::Route& route : *update.mutable_routes()) {
    route.set_cluster_id(update.cluster_id());
    handle_route(route);
  }
  for (const std::string& name : update.unknown_names())
    handle_answer(name, tl::unexpected(make_unknown_volume_error(name)));
  for (const auto& referral : update.referrals()) {
    if (!referral.refusal().empty()) {
      handle_answer(referral.name(),
                    make_error(ErrorCode::kAlreadyExists, "{}", referral.refusal()));
    } else {
      handle_answer(referral.name(),
                    referral.has_cell() ? Referral{CellId{referral.cell()}} : Referral{});
    }
  }
  for (const std::string& name : update.denied_names())
    handle_answer(name,
                  tl::unexpected(make_unattached_error(credential_.get_key()->principal, name)));
  for (const uint64_t volume : update.deleted_volumes()) handlers_.on_deleted(VolumeId{volume});
  if (update.has_name_page() && is_page_requested_) handle_name_page(update.name_page());
}

void RouteDirectory::handle_standby_frame(Frame& frame) {
  proto::RouteUpdate update;
  if (has_session() || frame.type != FrameType::kRouteUpdate || !frame.decode_message(update))
    return;
  // A standby has no cluster until it has read the log.
  if (update.routes().empty() || !accept_cluster(update)) return;
  for (const proto::DiskAddress& address : update.addresses()) handlers_.on_address(address);
  for (proto::Route& route : *update.mutable_routes()) {
    route.set_cluster_id(update.cluster_id());
    if (subscriptions_.contains(VolumeId{route.volume()})) handlers_.on_route(route);
  }
}

void RouteDirectory::handle_route(const proto::Route& route) {
  const VolumeId volume{route.volume()};
  if (!route.name().empty()) handle_answer(route.name(), route);
  if (route.has_snapshot()) return;
  if (subscriptions_.contains(volume)) return handlers_.on_route(route);
  // A lookup has subscribed the session. An attach subscribes again.
  mark_changed(volume);
}

void RouteDirectory::handle_answer(const std::string& name, const Result<Answer>& answer) {
  if (expired_requests_.extract(name).empty()) finish_lookup(name, answer);
}

void RouteDirectory::handle_name_page(const Result<proto::NamePage>& page) {
  is_page_requested_ = false;
  send_timer_->start(Duration::zero());
  if (std::exchange(is_page_obsolete_, false)) return;
  if (!page) return finish_listing(tl::unexpected(page.error()));
  std::vector<std::string>& names = listings_.front().names;
  names.insert(names.end(), page->names().begin(), page->names().end());
  if (page->names().empty()) finish_listing(std::move(names));
}

void RouteDirectory::finish_lookup(const std::string& name, const Result<Answer>& result) {
  auto lookup = lookups_.extract(name);
  if (lookup.empty()) return;
  unsent_names_.erase(name);
  const bool is_answer = result || result.error().code == ErrorCode::kNotFound ||
                         (result.error().code == ErrorCode::kUnauthenticated && has_session());
  for (Waiter& waiter : lookup.mapped()) {
    if (waiter.is_late && is_answer) {
      look_up(name, std::move(waiter.callback));
    } else {
      finish_waiter(waiter, result);
    }
  }
}

void RouteDirectory::finish_waiter(Waiter& waiter, const Result<Answer>& result) {
  callbacks_.push([callback = std::move(waiter.callback), result] { callback(result); });
}

void RouteDirectory::finish_listing(Result<std::vector<std::string>> result) {
  callbacks_.push([callback = std::move(listings_.front().callback),
                   result = std::move(result)]() mutable { callback(std::move(result)); });
  listings_.pop_front();
}

void RouteDirectory::mark_changed(VolumeId volume) {
  changed_subscriptions_.insert(volume);
  send_timer_->start(Duration::zero());
}

void RouteDirectory::send_standby_requests() {
  if (has_session()) return;
  for (auto volume = changed_subscriptions_.begin(); volume != changed_subscriptions_.end();) {
    proto::RouteRequest request;
    for (; volume != changed_subscriptions_.end() &&
           std::cmp_less(request.volumes_size(), kMaxRouteRequestEntries);
         ++volume) {
      if (subscriptions_.contains(*volume)) request.add_volumes(to_integer(*volume));
    }
    if (request.volumes().empty()) return;
    connection_->send_to_standbys(FrameType::kStandbyRouteRequest, request);
    standby_timer_->start(kStandbyRequestInterval);
  }
}

void RouteDirectory::send_requests() {
  if (!has_session()) {
    if (!standby_timer_->is_started()) standby_timer_->start(kStandbyRequestInterval);
    return;
  }
  proto::RouteRequest request;
  for (size_t count = 0; count < kMaxRouteRequestEntries && !unsent_names_.empty(); ++count) {
    request.add_names(std::move(unsent_names_.extract(unsent_names_.begin()).value()));
  }
  for (size_t count = 0; count < kMaxRouteRequestEntries && !changed_subscriptions_.empty();
       ++count) {
    const VolumeId volume = changed_subscriptions_.extract(changed_subscriptions_.begin()).value();
    if (subscriptions_.contains(volume)) {
      request.add_volumes(to_integer(volume));
    } else {
      request.add_unsubscribed_volumes(to_integer(volume));
    }
  }
  for (size_t count = 0; count < kMaxRouteRequestEntries && !stalled_volumes_.empty(); ++count) {
    request.add_stalled_volumes(
        to_integer(stalled_volumes_.extract(stalled_volumes_.begin()).value()));
  }
  if (!listings_.empty() && !is_page_requested_) {
    const std::vector<std::string>& names = listings_.front().names;
    request.set_list_names_after(names.empty() ? std::string() : names.back());
    is_page_requested_ = true;
  }
  if (request.ByteSizeLong() == 0) return;
  request.set_zone(zone_);
  connection_->send_to_leader(FrameType::kRouteRequest, request);
  // A standby that has just taken over would answer these twice, since start_session repeats them.
  request.clear_names();
  request.clear_list_names_after();
  if (request.volumes_size() + request.unsubscribed_volumes_size() > 0)
    connection_->send_to_standbys(FrameType::kRouteRequest, request);
  if (!unsent_names_.empty() || !changed_subscriptions_.empty() || !stalled_volumes_.empty()) {
    send_timer_->start(Duration::zero());
  }
}

Error RouteDirectory::make_lookup_error() const {
  if (const Error error = connection_->get_last_error(); !has_session() && is_refusal(error)) {
    return {error.code,
            "the controllers refuse this client; check its key_file and release: " + error.message};
  }
  const std::string cause = has_session()
                                ? "the leader does not answer, or it holds names until its log is "
                                  "verified or a restore is confirmed, which `buddy status` shows"
                                : connection_->get_last_error().message;
  return {ErrorCode::kTimeout,
          fmt::format("no answer from a controller within {} s: {}", to_seconds(timeout_), cause)};
}

}  // namespace buddy
