#include "client/volume_session.h"

#include <algorithm>
#include <ranges>

#include "client/client_timing.h"
#include "client/reply_error.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"

namespace buddy {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kSpaceRetryDelay = 500ms;
// How long a detach waits for a request that awaits a repair or spare space. The rest of the stall
// bound covers one more attempt and the release of the attachment.
constexpr Duration kRepairWaitTimeout = kStallBound - kMaxDetectionTime;

bool is_data_unavailable(ReplyStatus status) {
  return status == ReplyStatus::kUnavailable || status == ReplyStatus::kWaitingForRepair;
}

bool is_final(ReplyStatus status) {
  return status >= ReplyStatus::kAttachedElsewhere;
}

bool is_persistently_refused(const RequestPart& part) {
  return part.refusal_count >= 6 && !is_bug_seeded("success_hides_refused_part");
}

bool is_refused_write(const RequestPart& part) {
  return part.operation == Operation::kWrite && part.refusal_count > 0;
}

Error make_payload_error(std::string_view volume_name) {
  return {ErrorCode::kProtocolViolation,
          fmt::format("volume '{}': malformed reply payload", volume_name)};
}

}  // namespace

VolumeSession::VolumeSession(ClientContext& context, ActiveList& active_list,
                             const proto::Route& route)
    : context_(context),
      active_list_(active_list),
      volume_(VolumeId{route.volume()}),
      name_(route.name()),
      cluster_id_(route.cluster_id()),
      route_(std::in_place, context, volume_, *this),
      connection_number_(context.allocate_number()),
      flow_control_(context.flow_control),
      throttle_(context.options.shared_rate_limits.get(), volume_),
      retry_timer_(context.runtime.create_timer([this] { send_unsent_parts(); })),
      throttle_timer_(context.runtime.create_timer([this] { start_ready_parts(); })) {
  if (auto earlier = context_.acknowledgements.extract({cluster_id_, volume_}))
    acknowledgement_ = earlier.mapped();
  apply_route(route);
}

void VolumeSession::add_user(const SessionUser& user) {
  ++user_count_;
  if (!user.access) return;
  ++view_count_;
  is_data_client_ = true;
  if (!user.is_unattached_reader() || reader_count_++ > 0) return;
  reader_size_bytes_ = size_bytes_;
  is_announcement_due_ = true;
  send_due_announcement();
}

void VolumeSession::remove_user(SessionUser& user) {
  const Error error{ErrorCode::kCancelled, "the volume has been released"};
  fail_user_requests(&user, error);
  if (user.access) --view_count_;
  if (user.is_unattached_reader() && --reader_count_ == 0) {
    fail_user_requests(nullptr, error);
    // If this is lost, the primary only reports an unreachable client for a resize.
    send_announcement(user);
  }
  if (--user_count_ == 0) {
    if (!is_closed() && acknowledgement_.generation != 0)
      context_.acknowledgements[{cluster_id_, volume_}] = acknowledgement_;
    return close(error);
  }
  // The user may have blocked other requests. Its owner may be about to destroy their views too.
  if (!queue_.is_empty()) throttle_timer_->start(Duration::zero());
}

void VolumeSession::submit(SessionUser& user, VolumeRequest request) {
  Result<> validity = validate_request(user, request);
  if (!validity) request.error = std::move(validity.error());
  if (!validity || (request.length_bytes == 0 && request.has_range()))
    return user.completions.push(std::move(request));
  if (request.change) {
    request.change->set_id(context_.runtime.generate_random() | 1);
    request.change->set_volume_name(name_);
    is_data_client_ |= request.change->has_open_name() || request.change->has_open_token() ||
                       request.change->has_renew();
  }
  request.user = &user;
  ++user.request_count;
  enqueue(std::move(request));
}

void VolumeSession::detach_user(SessionUser& user, AttachedVolume::Callback<void> callback) {
  if (!user.detach_time) user.detach_time = context_.runtime.get_time();
  user.detaches.push_back({.callback = std::move(callback)});
  if (user.request_count == 0) user.completions.push_all(user.detaches);
}

void VolumeSession::close(Error error) {
  if (is_closed()) return;
  while (!queue_.is_empty()) fail_request(queue_.get_oldest(), error);
  close_reason_ = std::move(error);
  route_.reset();
  start_ticks();
}

void VolumeSession::apply_route(const proto::Route& route) {
  if (!route_) return;
  update_size(route);
  if (!context_.options.ignores_rate_limits) {
    throttle_.set_rates(context_.runtime.get_time(), route.max_operations_per_second(),
                        route.max_bytes_per_second());
  }
  const bool is_new_epoch = Epoch{route.epoch()} > route_->get_epoch();
  if (is_new_epoch) abandon_all_attempts();
  route_->update(Epoch{route.epoch()}, DiskId{route.primary()}, DiskId{route.buddy()});
  if (is_new_epoch) resend_in_new_epoch();
  start_ready_parts();
}

void VolumeSession::expire_requests(MonotonicTime now) {
  RequestList& requests = queue_.get_admitted_requests();
  for (auto request = requests.begin(); request != requests.end();) {
    if (request->deadline > now) {
      ++request;
      continue;
    }
    ++context_.counters.timeout_count;
    has_io_timed_out_ |= request->has_range();
    fail_request(request, make_timeout_error());
    request = requests.begin();  // The failure may have admitted another.
  }
}

bool VolumeSession::handle_tick(MonotonicTime now) {
  expire_requests(now);
  send_due_announcement();
  if (!route_ || queue_.is_empty()) return false;
  for (RequestPart& part : parts_) flow_control_.release_overdue_attempt(part, now);
  check_deferred_parts(now);
  start_ready_parts();

  // Another pair would shorten neither this client's own delay nor a wait for space.
  const bool is_client_slow = context_.shared_delay.is_client_slow();
  if (!parts_.empty() && measures_stall(parts_.front())) ++stalled_tick_count_;
  if (is_client_slow) stalled_tick_count_ = 0;
  request_age_ =
      deferred_parts_.empty() && !is_client_slow ? request_age_ + kClientTickInterval : 0s;
  route_->measure_shared_delay();
  handle_health_change();
  // Both members may have been replaced while no leader could push the route.
  const ServerLink* primary = route_->get_primary();
  const bool is_primary_lost = primary != nullptr && primary->is_unreachable() &&
                               now >= primary->get_health_change_time() + kMaxDetectionTime;
  if (retry_delay_ == kMaxRetryDelay || is_primary_lost) route_->refresh(now);
  return true;
}

void VolumeSession::handle_reply(ServerLink& link, const ClientReply& reply, Buffer payload) {
  if (!route_) return;
  const auto part = std::ranges::find(parts_, reply.request_id, &RequestPart::request_id);
  const bool is_handover_reply = part == parts_.end();
  if (!is_handover_reply) finish_attempt(*part, reply);

  const bool is_primary = reply.status == ReplyStatus::kWrongEpoch ||
                          (is_handover_reply && reply.status == ReplyStatus::kOk);
  if (is_primary && reply.epoch > route_->get_epoch()) {
    abandon_all_attempts();
    route_->follow_primary(reply.epoch, link.get_disk());
    resend_in_new_epoch();
    return start_ready_parts();
  }
  if (is_handover_reply) return;

  if (part == parts_.begin() && measures_stall(*part) && !may_buddy_serve(reply.status)) {
    stalled_tick_count_ = 0;
    has_io_timed_out_ = false;
  }
  if (reply.epoch == route_->get_epoch()) {
    read_count_ = std::max(read_count_, reply.read_count);
    queue_.record_read_count(*part->request, reply);
  }
  if (std::exchange(part->is_deferred, false)) {
    part->request->awaits_space = false;
    resumable_part_count_ = deferred_parts_.size();
  }
  const MonotonicTime now = context_.runtime.get_time();
  // The retries of an unavailable block could otherwise fill a window that never grows.
  if (reply.status == ReplyStatus::kOk || is_data_unavailable(reply.status))
    flow_control_.handle_reply(*part, reply, now);
  record_acknowledgement(*part, reply);
  if (reply.status == ReplyStatus::kOk) {
    chain_detector_.record_reply(now, now - part->send_time);
    handle_success(part, std::move(payload));
  } else if (reply.status == ReplyStatus::kPartlyApplied) {
    send_remainder(part, payload);
  } else if (is_final(reply.status)) {
    handle_final_error(*part, reply.status, payload);
  } else if (Result<> validity = validate_range(*part->request); !validity) {
    fail_request(part->request, std::move(validity.error()));
  } else if (reply.status == ReplyStatus::kWaitingForRepair && is_delaying_detach(*part->request)) {
    fail_request(part->request, make_reply_error(name_, *part, reply.status));
  } else if (reply.status == ReplyStatus::kWaitingForSpace) {
    defer_part(part);
  } else {
    handle_refusal(*part, reply, payload);
  }
  start_ready_parts();
  send_due_announcement();
}

bool VolumeSession::is_delaying_detach(const VolumeRequest& request) const {
  return request.user != nullptr && request.user->detach_time &&
         context_.runtime.get_time() >= *request.user->detach_time + kRepairWaitTimeout;
}

// After a timeout, a gateway's guest reconnects. A primary that cannot serve the
// data may still answer those requests.
bool VolumeSession::measures_stall(const RequestPart& part) const {
  return !has_io_timed_out_ || part.request->has_range();
}

// A primary that is cut off from the controllers may not know that it is deposed, that its
// configuration is committed, or that the volume has grown.
bool VolumeSession::may_buddy_serve(ReplyStatus refusal) const {
  return refusal == ReplyStatus::kNotPrimary || (is_data_unavailable(refusal) && is_data_client_);
}

void VolumeSession::handle_health_change() {
  if (!route_ || queue_.is_empty()) return;
  const bool is_refusing = may_buddy_serve(last_refusal_) && retry_delay_ == kMaxRetryDelay &&
                           !is_bug_seeded("refused_client_asks_for_no_handover");
  // The wait of an import says nothing about the primary, but its link and its refusals do.
  if ((queue_.get_oldest()->flags & kImportFlag) != 0)
    return route_->request_handover(is_refusing, /*request_age=*/0s, view_count_ > 0);
  // Refusals can be seconds apart. An impaired link explains a wait, and has its own rules.
  const bool is_stalled = stalled_tick_count_ * kClientTickInterval >= kMaxDetectionTime &&
                          route_->are_links_healthy() &&
                          !is_bug_seeded("stalled_client_asks_for_no_handover");
  request_age_ =
      std::min(request_age_, context_.runtime.get_time() - queue_.get_oldest()->submit_time);
  route_->request_handover(is_refusing || is_stalled, request_age_, view_count_ > 0);
}

void VolumeSession::handle_link_change(ServerLink& link) {
  if (!route_ || &link != route_->get_primary()) return handle_health_change();
  if (link.is_ready()) {
    send_unsent_parts();
    is_announcement_due_ = true;
    send_due_announcement();
    return start_ready_parts();
  }
  abandon_all_attempts();
}

void VolumeSession::handle_notice(const ReconnectNotice& notice) {
  raise_size(notice.size_bytes);
  reader_size_bytes_ = size_bytes_;
  if (on_reconnect_) on_reconnect_();
}

void VolumeSession::raise_size(uint64_t primary_size_bytes) {
  if (primary_size_bytes <= size_bytes_) return;
  size_epoch_.reset();
  size_bytes_ = primary_size_bytes;
}

// A later epoch has a smaller size only if a restore has undone a resize that reached no server.
void VolumeSession::update_size(const proto::Route& route) {
  const Epoch epoch{route.epoch()};
  if (route.size_bytes() < size_bytes_ && epoch <= size_epoch_.value_or(epoch)) return;
  size_bytes_ = route.size_bytes();
  // A session that reads snapshots starts without an epoch, and keeps the maximum size.
  if (epoch != Epoch{}) size_epoch_ = epoch;
}

Result<> VolumeSession::validate_range(const VolumeRequest& request) const {
  if (request.offset_bytes > size_bytes_ ||
      request.length_bytes > size_bytes_ - request.offset_bytes) {
    return make_error(ErrorCode::kOutOfRange,
                      "volume '{}': offset_bytes={} length_bytes={} exceeds size_bytes={}", name_,
                      request.offset_bytes, request.length_bytes, size_bytes_);
  }
  return {};
}

Result<> VolumeSession::validate_request(const SessionUser& user,
                                         const VolumeRequest& request) const {
  if (user.close_reason) return tl::unexpected(*user.close_reason);
  if (close_reason_) return tl::unexpected(*close_reason_);
  if (user.detach_time) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is {}", name_,
                      user.request_count > 0 ? "detaching" : "detached");
  }
  RETURN_IF_ERROR(validate_range(request));
  if (request.operation == Operation::kBlockStatus && request.length_bytes == 0) {
    return make_error(ErrorCode::kInvalidArgument, "block status needs length_bytes above 0");
  }
  return {};
}

void VolumeSession::enqueue(VolumeRequest request) {
  const Duration io_timeout = context_.options.io_timeout;
  const Duration timeout =
      request.has_range() ? io_timeout : std::min(io_timeout, kMaxSetupTimeout);
  const MonotonicTime now = context_.runtime.get_time();
  request.deadline = compute_deadline(now, timeout, context_.options.get_submit_delay);
  request.submit_time = now;
  request.submit_number = context_.last_number;
  queue_.push(std::move(request));
  start_ticks();
  start_ready_parts();
  handle_health_change();
}

void VolumeSession::start_ticks() {
  if (!is_linked()) active_list_.push_back(*this);
  schedule_tick(*context_.session_timer);
}

bool VolumeSession::can_add_part() const {
  return parts_.size() < kMaxRequestsInFlight &&
         bytes_in_flight_ + kMaxRequestBytes <= kMaxBytesInFlight;
}

void VolumeSession::start_ready_parts() {
  if (is_resend_deferred_ && !retry_timer_->is_started()) send_unsent_parts();
  resume_deferred_parts();
  queue_.set_extended_admission(!deferred_parts_.empty());
  while (queue_.has_ready_part()) {
    const std::optional<size_t> index = find_sendable_request();
    if (!index) return;
    const MonotonicTime now = context_.runtime.get_time();
    const VolumeRequest& request = *queue_.get_ready_requests()[*index];
    RequestPart& part = parts_.emplace_back(
        queue_.take_ready_part(*index, flow_control_.get_part_bytes(request, now)));
    bytes_in_flight_ += part.get_transfer_bytes();
    if (context_.options.on_request_sent && request.split_bytes == request.length_bytes) {
      context_.options.on_request_sent(now - request.submit_time);
    }
    if (request.has_range()) {
      const bool is_first_part = part.offset_bytes <= part.request->offset_bytes;
      const uint64_t request_count = 1 + part.request->merged_writes.size();
      throttle_.consume(now, is_first_part ? request_count : 0,
                        request_count * part.get_transfer_bytes());
    }
    send_part(part);
  }
}

// A control request overtakes all I/O, and a small request the large ones that wait for the bulk
// window.
std::optional<size_t> VolumeSession::find_sendable_request() {
  const auto& requests = queue_.get_ready_requests();
  const auto control = std::ranges::find(requests, false, &VolumeRequest::has_range);
  if (control != requests.end() && check_window(**control)) return control - requests.begin();
  if (!can_add_part() || is_throttled()) return std::nullopt;
  const auto first = std::ranges::find(requests, false, &VolumeRequest::awaits_space);
  if (first != requests.end() && check_window(**first)) return first - requests.begin();
  const auto small = std::find_if(first, requests.end(), [](RequestList::iterator request) {
    return !request->awaits_space && FlowControl::is_small(*request);
  });
  if (small == requests.end() || !check_window(**small)) return std::nullopt;
  return small - requests.begin();
}

bool VolumeSession::check_window(const VolumeRequest& request) {
  const ServerLink* primary = route_ ? route_->get_primary() : nullptr;
  if (primary == nullptr || !primary->is_ready()) return false;
  if (is_bug_seeded("window_is_ignored")) return true;
  const MonotonicTime now = context_.runtime.get_time();
  if (!flow_control_.check_window(request, now)) return false;
  const Duration delay = flow_control_.get_pacing_delay(request, now);
  if (delay > Duration::zero()) throttle_timer_->start(delay);
  return delay == Duration::zero();
}

bool VolumeSession::is_throttled() {
  const Duration delay = throttle_.begin_wait(context_.runtime.get_time());
  if (delay == Duration::zero()) return false;
  throttle_timer_->start(delay);
  return true;
}

WriteIdentity VolumeSession::identify_attempt(RequestPart& part) {
  VolumeRequest& request = *part.request;
  if (request.identity.stream == 0 && request.identity.is_repeated == 0) {
    request.identity.stream = to_integer(context_.id);
    if (request.identity.number == 0) request.identity.number = allocate_write_number();
    request.identity.slot = write_slots_.allocate_slot();
    request.has_session_slot = true;
  }
  WriteIdentity identity = request.identity;
  if (std::exchange(part.is_repeated, true)) identity.is_repeated = 1;
  return identity;
}

void VolumeSession::send_part(RequestPart& part) {
  if (!route_) return;
  ServerLink* primary = route_->get_primary();
  if (primary == nullptr || !primary->is_ready()) return;
  part.send_time = context_.runtime.get_time();
  flow_control_.add_attempt(part);
  part.request_id = context_.allocate_number();
  part.connection_number = connection_number_;
  const VolumeRequest& request = *part.request;
  const VolumeAccess access =
      request.user == nullptr ? VolumeAccess() : request.user->access.value_or(VolumeAccess());
  if (request.change) request.change->set_expected_version(table_version_);
  ClientRequest header{.request_id = part.request_id,
                       .volume = volume_,
                       .epoch = route_->get_epoch(),
                       .generation = access.generation,
                       .rollback_count = access.rollback_count,
                       .connection_number = connection_number_,
                       .read_count = read_count_,
                       .offset_bytes = part.offset_bytes,
                       .length_bytes = part.length_bytes + request.argument,
                       .acknowledged_sequence = acknowledgement_.sequence,
                       .snapshots = request.snapshots,
                       .operation = part.operation,
                       .flags = request.flags,
                       .acknowledged_epoch = acknowledgement_.epoch,
                       .acknowledged_generation = acknowledgement_.generation,
                       .submit_read_count = request.submit_read_count};
  if (request.user != nullptr) header.delivered = request.user->delivered;
  if (request.change) header.length_bytes += (part.send_time - request.submit_time) / 1ms;
  if (part.operation == Operation::kReserve) header.length_bytes = table_version_;
  if (!request.has_range() && client_wait_.has_expired()) header.flags |= kWaitExpiredFlag;
  if (request.has_range() &&
      chain_detector_.record_request(part.send_time, part.get_transfer_bytes(),
                                     parts_.size() - 1) &&
      context_.runtime.start_polling()) {
    header.flags |= kPollingFlag;
  }
  // Refused data would congest the links that the failover needs. No primary has epoch 0, so a
  // probe is answered with kNotPrimary or kWrongEpoch.
  part.is_probe = part.operation == Operation::kWrite && last_refusal_ == ReplyStatus::kNotPrimary;
  if (part.is_probe) {
    header.operation = Operation::kAnnounceReader;
    header.epoch = {};
  } else if (request.is_modification()) {
    header.identity = identify_attempt(part);
  }
  primary->send_request(header, part.is_probe ? Buffer() : part.get_payload(), *this);
}

void VolumeSession::send_unsent_parts() {
  // Refused data would congest the links that the fill of an unavailable volume needs, so the
  // refused writes take turns.
  const bool repeats_one_write =
      last_refusal_ == ReplyStatus::kUnavailable && retry_delay_ == kMaxRetryDelay;
  auto refused_writes = std::views::filter(parts_, is_refused_write);
  const auto next_write = std::ranges::min_element(refused_writes, {}, &RequestPart::refusal_count);
  is_resend_deferred_ = false;
  for (RequestPart& part : parts_) {
    if (part.request_id != 0) continue;
    if (repeats_one_write && is_refused_write(part) && &part != &*next_write) {
      is_resend_deferred_ = true;
    } else if (check_window(*part.request)) {
      send_part(part);
    } else {
      is_resend_deferred_ = true;
      return;
    }
  }
}

void VolumeSession::resend_in_new_epoch() {
  read_count_ = 0;
  for (VolumeRequest& request : queue_.get_admitted_requests()) request.submit_read_count = 0;
  for (RequestPart& part : parts_) part.refusal_count = 0;
  resumable_part_count_ = deferred_parts_.size();
  if (!is_bug_seeded("new_pair_inherits_backlog")) request_age_ = {};
  const ServerLink* primary = route_->get_primary();
  if (primary != nullptr && !is_bug_seeded("new_pair_inherits_small_window"))
    flow_control_.handle_path_change(primary->get_round_trip());
  send_unsent_parts();
  is_announcement_due_ = true;
  send_due_announcement();
}

void VolumeSession::send_due_announcement() {
  if (is_announcement_due_) announce_readers();
}

void VolumeSession::announce_readers() {
  if (route_ && reader_count_ > 0 && !std::exchange(is_announcing_, true))
    enqueue({.operation = Operation::kAnnounceReader,
             .argument = reader_size_bytes_,
             .flags = kReaderFlag});
}

void VolumeSession::confirm_delivery(SessionUser& user, DeliveredRange delivered,
                                     bool needs_notice) {
  user.delivered = delivered;
  if (needs_notice) send_announcement(user);
}

void VolumeSession::send_announcement(const SessionUser& user) {
  const VolumeAccess access = user.access.value_or(VolumeAccess());
  ServerLink* primary = route_ ? route_->get_primary() : nullptr;
  if (primary == nullptr || !primary->is_ready()) return;
  const ClientRequest request{.request_id = context_.allocate_number(),
                              .volume = volume_,
                              .epoch = route_->get_epoch(),
                              .generation = access.generation,
                              .rollback_count = access.rollback_count,
                              .operation = Operation::kAnnounceReader,
                              .flags = reader_count_ > 0 ? kReaderFlag : 0,
                              .delivered = user.delivered};
  primary->send_request(request, {}, *this);
  primary->cancel_request(request.request_id);
}

void VolumeSession::record_acknowledgement(const RequestPart& part, const ClientReply& reply) {
  const SessionUser* user = part.request->user;
  if (reply.committed_sequence == 0 || user == nullptr) return;
  acknowledgement_.merge(
      {reply.epoch, reply.committed_sequence, user->access.value_or(VolumeAccess()).generation});
}

void VolumeSession::reset_backoff(RequestPart& served_part) {
  if (is_refused_write(served_part) && last_refusal_ == ReplyStatus::kUnavailable)
    last_refusal_ = ReplyStatus::kOk;
  // A primary that has missed a resize serves some parts and refuses others. The backoff must then
  // still grow, because its limit starts a handover.
  served_part.refusal_count = 0;
  const bool was_refused = last_refusal_ != ReplyStatus::kOk || retry_delay_ > 0s;
  if (was_refused && std::ranges::none_of(parts_, is_persistently_refused)) {
    retry_delay_ = {};
    last_refusal_ = ReplyStatus::kOk;
  }
}

void VolumeSession::handle_success(PartIterator part, Buffer payload) {
  reset_backoff(*part);
  const auto request = part->request;
  if (!part->store_reply_payload(std::move(payload)))
    return fail_request(request, make_payload_error(name_));
  bytes_in_flight_ -= part->get_transfer_bytes();
  parts_.erase(part);
  --request->unfinished_part_count;
  if (!request->is_finished()) return;

  if (request->operation == Operation::kAnnounceReader) is_announcement_due_ = false;
  if (request->change) record_change_result(request->data);
  if (request->change && request->change->has_release() && view_count_ <= 1)
    acknowledgement_.generation = 0;
  finish_request(request);
}

void VolumeSession::send_remainder(PartIterator part, const Buffer& payload) {
  ByteSpan bytes = payload.span();
  ByteRange applied;
  if (!consume_struct(bytes, applied) || !part->request->is_modification() ||
      applied.length_bytes == 0 || applied.length_bytes >= part->length_bytes ||
      applied.offset_bytes - part->offset_bytes > part->length_bytes - applied.length_bytes) {
    return fail_request(part->request, make_payload_error(name_));
  }
  const auto index = part - parts_.begin();
  for (const RequestPart& next : split_remainder(*part, applied)) {
    bytes_in_flight_ += next.get_transfer_bytes();
    ++next.request->unfinished_part_count;
    parts_.push_back(next);
  }
  handle_success(parts_.begin() + index, {});
  send_unsent_parts();
}

bool VolumeSession::record_change_result(const Buffer& payload) {
  const Result<proto::AttachmentResult> result = decode_attachment_result(payload);
  if (!result) return false;
  raise_size(result->size_bytes());
  if (result->table().version() == table_version_) return false;
  table_version_ = result->table().version();
  return true;
}

void VolumeSession::handle_refusal(RequestPart& part, const ClientReply& reply,
                                   const Buffer& payload) {
  // The primary serves the volume, and expects these at once.
  if (reply.status == ReplyStatus::kReadCountOutdated ||
      (reply.status == ReplyStatus::kVersionMismatch && record_change_result(payload))) {
    reset_backoff(part);
    return send_part(part);
  }
  ++context_.counters.refusal_count;
  ++part.refusal_count;
  last_refusal_ = reply.status;
  if (reply.status == ReplyStatus::kNotPrimary) route_->handle_lost_role(reply.epoch);
  if (part.is_probe && reply.status == ReplyStatus::kWrongEpoch) return send_part(part);
  const MonotonicTime now = context_.runtime.get_time();
  if (reply.status == ReplyStatus::kWaitingForClient) client_wait_.record_refusal(now);
  if (reply.status == ReplyStatus::kWaitingForClient && now >= next_contest_report_time_) {
    next_contest_report_time_ = now + kClientPresenceTimeout / 3;
    context_.directory->report_contested_volume(volume_);
  }
  if (reply.status == ReplyStatus::kSuperseded && part.connection_number < connection_number_) {
    return send_part(part);
  }
  schedule_retry();
}

void VolumeSession::defer_part(PartIterator part) {
  ++context_.counters.refusal_count;
  reset_backoff(*part);
  part->is_deferred = part->request->awaits_space = true;
  bytes_in_flight_ -= part->get_transfer_bytes();
  deferred_parts_.push_back(*part);
  parts_.erase(part);
  resumable_part_count_ = 0;
}

void VolumeSession::check_deferred_parts(MonotonicTime now) {
  if (deferred_parts_.empty() || now < next_resume_time_) return;
  next_resume_time_ = now + kSpaceRetryDelay;
  resumable_part_count_ = std::max<size_t>(resumable_part_count_, 1);
  const auto must_fail = [this](const RequestPart& part) {
    return is_delaying_detach(*part.request);
  };
  for (auto part = std::ranges::find_if(deferred_parts_, must_fail); part != deferred_parts_.end();
       part = std::ranges::find_if(deferred_parts_, must_fail)) {
    fail_request(part->request, make_reply_error(name_, *part, ReplyStatus::kWaitingForSpace));
  }
}

void VolumeSession::resume_deferred_parts() {
  while (resumable_part_count_ > 0 && !deferred_parts_.empty() && can_add_part() &&
         check_window(*deferred_parts_.front().request)) {
    --resumable_part_count_;
    RequestPart& part = parts_.emplace_back(deferred_parts_.front());
    deferred_parts_.pop_front();
    bytes_in_flight_ += part.get_transfer_bytes();
    send_part(part);
  }
}

void VolumeSession::handle_final_error(const RequestPart& part, ReplyStatus status,
                                       const Buffer& payload) {
  Error error = make_reply_error(name_, part, status);
  if ((part.operation == Operation::kReserve || status == ReplyStatus::kFenced) &&
      !payload.empty()) {
    const std::string_view text(reinterpret_cast<const char*>(payload.data()), payload.size());
    error.message = fmt::format("volume '{}' {}", name_, text);
  }
  if (part.operation == Operation::kAnnounceReader) is_announcement_due_ = false;
  SessionUser* user = part.request->user;
  if (status != ReplyStatus::kFenced || user == nullptr || !user->access)
    return fail_request(part.request, std::move(error));
  user->close_reason = error;
  fail_user_requests(user, error);
}

void VolumeSession::schedule_retry() {
  if (retry_timer_->is_started()) return;
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  retry_timer_->start(add_jitter(context_.runtime, retry_delay_));
}

void VolumeSession::finish_attempt(RequestPart& part, const ClientReply& reply) {
  part.request_id = 0;
  flow_control_.finish_attempt(part, reply);
}

void VolumeSession::abandon_attempt(RequestPart& part) {
  if (part.request_id == 0 || !route_) return;
  ++context_.counters.abandoned_attempt_count;
  route_->get_primary()->cancel_request(part.request_id);
  finish_attempt(part);
  connection_number_ = context_.allocate_number();
}

void VolumeSession::abandon_all_attempts() {
  for (RequestPart& part : parts_) abandon_attempt(part);
  retry_timer_->stop();
  stalled_tick_count_ = 0;
  has_io_timed_out_ = false;
  retry_delay_ = {};
  last_refusal_ = ReplyStatus::kOk;
}

// All of `finished` have the same user.
void VolumeSession::complete_requests(RequestList& finished) {
  if (finished.empty()) return;
  SessionUser* user = finished.front().user;
  if (user == nullptr) {
    is_announcing_ = false;
    return;
  }
  user->request_count -= finished.size();
  if (user->request_count == 0) finished.splice(finished.end(), user->detaches);
  user->completions.push_all(finished);
}

void VolumeSession::finish_request(RequestList::iterator request) {
  if (!request->has_range() && request->blocker_count == 0) client_wait_ = {};
  if (request->has_session_slot) write_slots_.release_slot(request->identity.slot);
  RequestList finished;
  queue_.remove(request, finished);
  complete_requests(finished);
  if (queue_.is_empty()) unlink();
  if (active_list_.empty()) context_.session_timer->stop();
}

void VolumeSession::fail_request(RequestList::iterator request, Error error) {
  for (RequestPart& part : parts_) {
    if (part.request != request) continue;
    abandon_attempt(part);
    bytes_in_flight_ -= part.get_transfer_bytes();
  }
  const auto is_failed = [&](const RequestPart& part) { return part.request == request; };
  std::erase_if(parts_, is_failed);
  deferred_parts_.remove_if(is_failed);
  request->error = std::move(error);
  finish_request(request);
}

void VolumeSession::fail_user_requests(SessionUser* user, const Error& error) {
  RequestList waiting;
  queue_.remove_waiting_requests(user, waiting);
  RequestList& admitted = queue_.get_admitted_requests();
  for (auto next = admitted.begin(); next != admitted.end();) {
    const auto request = next++;
    if (request->user == user) fail_request(request, error);
  }
  for (VolumeRequest& request : waiting) request.error = error;
  complete_requests(waiting);
}

Error VolumeSession::make_timeout_error() const {
  const ServerLink* primary = route_ ? route_->get_primary() : nullptr;
  const ReplyStatus refusal =
      deferred_parts_.empty() ? last_refusal_ : ReplyStatus::kWaitingForSpace;
  const std::string cause =
      primary == nullptr ? "the volume has not started"
      : refusal == ReplyStatus::kOk
          ? fmt::format("no reply from {}", primary->describe())
          : fmt::format("{} refuses it as {}", primary->describe(), describe_status(refusal));
  return {ErrorCode::kTimeout, fmt::format("volume '{}': request timed out: {}", name_, cause)};
}

}  // namespace buddy
