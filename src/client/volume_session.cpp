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
// A background detach has no deadline: this client's keepalives would otherwise hold the volume.
constexpr Duration kUnlimitedTimeout = std::chrono::years(100);
// How long an attach or a detach waits behind a request that awaits a repair. All later requests
// wait too, so the rest of the stall bound covers one more attempt and the change itself.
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

}  // namespace

VolumeSession::VolumeSession(ClientContext& context, ActiveList& active_list,
                             const proto::Route& route)
    : context_(context),
      active_list_(active_list),
      volume_(VolumeId{route.volume()}),
      name_(route.name()),
      route_(std::in_place, context, volume_, *this),
      connection_number_(context.allocate_number()),
      flow_control_(context.flow_control),
      throttle_(context.options.shared_rate_limits.get(), volume_),
      retry_timer_(context.runtime.create_timer([this] { send_unsent_parts(); })),
      throttle_timer_(context.runtime.create_timer([this] { start_ready_parts(); })) {
  apply_route(route);
}

void VolumeSession::start(CompletionQueue<VolumeRequest>& completions, const AttachOptions& options,
                          VolumeRequest request) {
  start_reading(completions, options);
  enqueue(std::move(request), std::min(context_.options.io_timeout, kMaxSetupTimeout));
}

void VolumeSession::submit(VolumeRequest request) {
  const bool is_detach = request.operation == Operation::kDetach;
  Result<> validity = validate_request(request);
  // A closed attachment holds nothing, so its detach succeeds.
  if (!validity && !(is_detach && is_closed())) request.error = std::move(validity.error());
  if (!validity || (request.length_bytes == 0 && request.has_range())) {
    return completions_->push(std::move(request));
  }
  idle_flag_ = request.flags & (kIdleFlag | kNoWriterFlag);
  is_detaching_ = is_detach && !attach_.is_reader();
  if (attach_.is_standby() && request.is_modification() && !std::exchange(is_taking_over_, true)) {
    enqueue({.operation = Operation::kAttach, .data = attach_.encode_standby_claim()},
            context_.options.io_timeout);
  }
  const bool is_setup = request.operation >= Operation::kInspect;
  enqueue(std::move(request),
          std::min(context_.options.io_timeout, is_setup ? kMaxSetupTimeout : kUnlimitedTimeout));
}

void VolumeSession::release() {
  completions_ = nullptr;
  on_reconnect_ = nullptr;
  if (is_closed()) return;
  const Error error{ErrorCode::kCancelled, "the volume has been released"};
  fail_all_requests(error);
  if (!attach_.needs_detach()) return close(error);
  is_detaching_ = true;
  attach_.stop_reading();
  enqueue({.operation = Operation::kDetach}, kUnlimitedTimeout);
}

void VolumeSession::close(Error error) {
  if (is_closed()) return;
  fail_all_requests(error);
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

bool VolumeSession::handle_tick(MonotonicTime now) {
  while (!queue_.is_empty() && queue_.get_oldest()->deadline <= now) {
    ++context_.counters.timeout_count;
    if (queue_.get_oldest()->operation == Operation::kAttach) {
      fail_attach(make_timeout_error());
    } else {
      has_io_timed_out_ |= queue_.get_oldest()->has_range();
      fail_request(queue_.get_oldest(), make_timeout_error());
    }
  }
  send_due_announcement();
  if (!route_ || queue_.is_empty()) return false;
  for (RequestPart& part : parts_) flow_control_.release_overdue_attempt(part, now);
  check_deferred_parts(now);
  start_ready_parts();

  if (!parts_.empty() && measures_stall(parts_.front())) ++stalled_tick_count_;
  // A wait for space is no backlog.
  request_age_ = deferred_parts_.empty() ? request_age_ + kClientTickInterval : Duration::zero();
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
  attach_.record_owner(part->operation, reply);
  if (part->operation == Operation::kInspect &&
      (reply.status == ReplyStatus::kOk || is_final(reply.status))) {
    is_announcement_due_ = false;
  }
  if (reply.status != ReplyStatus::kOk) {
    attach_.record_writer_wait(reply.status, part->request->submit_time,
                               context_.runtime.get_time());
  }
  if (std::exchange(part->is_deferred, false)) {
    part->request->awaits_space = false;
    resumable_part_count_ = deferred_parts_.size();
  }
  // The retries of an unavailable block could otherwise fill a window that never grows.
  if (reply.status == ReplyStatus::kOk || is_data_unavailable(reply.status))
    flow_control_.handle_reply(*part, reply, context_.runtime.get_time());
  if (reply.status == ReplyStatus::kOk) {
    handle_success(part, reply, std::move(payload));
  } else if (is_final(reply.status)) {
    handle_final_error(*part, reply.status);
  } else if (Result<> validity = validate_range(*part->request); !validity) {
    fail_request(part->request, std::move(validity.error()));
  } else if (must_abandon_request(part->request, reply.status)) {
    fail_request(part->request, make_reply_error(name_, *part, reply.status));
  } else if (part->operation == Operation::kRequestClaim && is_writer_wait(reply.status) &&
             queue_.has_blocked_control_request()) {
    requeue_claim(part);
  } else if (reply.status == ReplyStatus::kWaitingForSpace) {
    defer_part(part);
  } else {
    handle_refusal(*part, reply);
  }
  start_ready_parts();
  send_due_announcement();
}

bool VolumeSession::must_abandon_request(RequestList::iterator request, ReplyStatus refusal) const {
  if (is_abandoned(*request)) return true;
  return refusal == ReplyStatus::kWaitingForRepair &&
         queue_.blocks_attachment_change(request, context_.runtime.get_time() - kRepairWaitTimeout);
}

// After a timeout, a gateway detaches and its guest reconnects. A primary that cannot serve the
// data may still answer those requests.
bool VolumeSession::measures_stall(const RequestPart& part) const {
  return !has_io_timed_out_ || part.request->has_range();
}

// A primary that is cut off from the controllers may not know that it is deposed, that its
// configuration is committed, or that the volume has grown.
bool VolumeSession::may_buddy_serve(ReplyStatus refusal) const {
  return refusal == ReplyStatus::kNotPrimary ||
         (is_data_unavailable(refusal) && attach_.is_attached());
}

void VolumeSession::handle_health_change() {
  if (!route_ || queue_.is_empty()) return;
  const bool is_refusing = may_buddy_serve(last_refusal_) && retry_delay_ == kMaxRetryDelay &&
                           !is_bug_seeded("refused_client_asks_for_no_handover");
  // Refusals can be seconds apart. An impaired link explains a wait, and has its own rules.
  const bool is_stalled = stalled_tick_count_ * kClientTickInterval >= kMaxDetectionTime &&
                          route_->are_links_healthy() &&
                          !is_bug_seeded("stalled_client_asks_for_no_handover");
  request_age_ =
      std::min(request_age_, context_.runtime.get_time() - queue_.get_oldest()->submit_time);
  route_->request_handover(is_refusing || is_stalled, request_age_, attach_.get_generation(),
                           connection_number_);
}

void VolumeSession::handle_link_change(ServerLink& link) {
  if (!route_ || &link != route_->get_primary()) return handle_health_change();
  if (link.is_ready()) {
    send_unsent_parts();
    return start_ready_parts();
  }
  abandon_all_attempts();
}

void VolumeSession::handle_notice(const ReconnectNotice& notice) {
  if (notice.size_bytes > size_bytes_) size_epoch_.reset();
  size_bytes_ = std::max(size_bytes_, notice.size_bytes);
  if (on_reconnect_) on_reconnect_();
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

Result<> VolumeSession::validate_request(const VolumeRequest& request) const {
  if (close_reason_) return tl::unexpected(*close_reason_);
  // A detach that has timed out may be repeated.
  if (is_detaching_ && (request.operation != Operation::kDetach || !queue_.is_empty())) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is detaching", name_);
  }
  RETURN_IF_ERROR(validate_range(request));
  if (request.operation == Operation::kBlockStatus && request.length_bytes == 0) {
    return make_error(ErrorCode::kInvalidArgument, "block status needs length_bytes above 0");
  }
  return {};
}

void VolumeSession::enqueue(VolumeRequest request, Duration timeout) {
  const MonotonicTime now = context_.runtime.get_time();
  request.deadline = compute_deadline(now, timeout, context_.options.get_submit_delay);
  request.submit_time = now;
  if (attach_.is_reader()) request.flags |= kReaderFlag;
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
  while (queue_.has_ready_part() && can_add_part()) {
    const std::optional<size_t> index = find_sendable_request();
    if (!index) return;
    const MonotonicTime now = context_.runtime.get_time();
    const VolumeRequest& request = *queue_.get_ready_requests()[*index];
    if (is_abandoned(request)) {
      fail_request(queue_.get_ready_requests()[*index],
                   {ErrorCode::kUnavailable,
                    fmt::format("volume '{}': the write's connection has ended", name_)});
      continue;
    }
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

// A small request overtakes large ones that wait for the bulk window. The volume's limits apply
// only to I/O, so a control request overtakes what waits for them.
std::optional<size_t> VolumeSession::find_sendable_request() {
  const auto& requests = queue_.get_ready_requests();
  if (is_throttled()) {
    const auto control = std::ranges::find_if(
        requests, [](RequestList::iterator request) { return !request->has_range(); });
    if (control == requests.end() || !check_window(**control)) return std::nullopt;
    return control - requests.begin();
  }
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
  const Duration delay = throttle_.get_delay(context_.runtime.get_time());
  if (delay == Duration::zero()) return false;
  throttle_timer_->start(delay);
  return true;
}

void VolumeSession::send_part(RequestPart& part) {
  if (!route_) return;
  ServerLink* primary = route_->get_primary();
  if (primary == nullptr || !primary->is_ready()) return;
  part.send_time = context_.runtime.get_time();
  flow_control_.add_attempt(part);
  part.request_id = context_.allocate_number();
  part.connection_number = connection_number_;
  ClientRequest header{.request_id = part.request_id,
                       .volume = volume_,
                       .epoch = route_->get_epoch(),
                       .connection_number = connection_number_,
                       .offset_bytes = part.offset_bytes,
                       .length_bytes = part.length_bytes + part.request->argument,
                       .acknowledged_sequence = acknowledged_sequence_,
                       .snapshots = part.request->snapshots,
                       .operation = part.operation,
                       .flags = part.request->flags};
  attach_.authorize_request(header, part.request->submit_time);
  if (part.operation == Operation::kAttach || part.operation == Operation::kRequestClaim) {
    header.length_bytes += (part.send_time - part.request->submit_time) / 1ms;
  }
  // Refused data would congest the links that the failover needs. No primary has epoch 0, so a
  // probe is answered with kNotPrimary or kWrongEpoch.
  part.is_probe = part.operation == Operation::kWrite && last_refusal_ == ReplyStatus::kNotPrimary;
  if (part.is_probe) {
    header.operation = Operation::kInspect;
    header.epoch = {};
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
  for (RequestPart& part : parts_) part.refusal_count = 0;
  resumable_part_count_ = deferred_parts_.size();
  if (!is_bug_seeded("new_pair_inherits_backlog")) request_age_ = {};
  const ServerLink* primary = route_->get_primary();
  if (primary != nullptr && !is_bug_seeded("new_pair_inherits_small_window"))
    flow_control_.handle_path_change(primary->get_round_trip());
  send_unsent_parts();
  is_announcement_due_ = attach_.is_reader() || attach_.is_standby();
  send_due_announcement();
}

void VolumeSession::send_due_announcement() {
  if (is_announcement_due_) announce_client();
}

void VolumeSession::announce_client() {
  if (route_ && !is_detaching_ && queue_.is_empty() &&
      (is_announcement_due_ || attach_.needs_announcement())) {
    // A later request cannot time out before this one.
    enqueue({.operation = Operation::kInspect, .flags = idle_flag_},
            std::min(context_.options.io_timeout, kMaxSetupTimeout));
  }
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

void VolumeSession::handle_success(PartIterator part, const ClientReply& reply, Buffer payload) {
  reset_backoff(*part);
  acknowledged_sequence_ = std::max(acknowledged_sequence_, reply.committed_sequence);
  if (part->operation == Operation::kDetach && attach_.handle_detach_success(reply)) {
    return send_part(*part);
  }
  const auto request = part->request;
  if (!part->store_reply_payload(std::move(payload))) {
    return fail_request(request, {ErrorCode::kProtocolViolation,
                                  fmt::format("volume '{}': malformed reply payload", name_)});
  }
  bytes_in_flight_ -= part->get_transfer_bytes();
  parts_.erase(part);
  --request->unfinished_part_count;
  if (!request->is_finished()) return;

  const Operation operation = request->operation;
  if (operation == Operation::kAttach) attach_.handle_attach_success(reply, request->data.span());
  finish_request(request);
  if (operation == Operation::kDetach && is_detaching_) {
    close({ErrorCode::kFailedPrecondition, fmt::format("volume '{}' is detached", name_)});
  }
}

void VolumeSession::handle_refusal(RequestPart& part, const ClientReply& reply) {
  ++context_.counters.refusal_count;
  ++part.refusal_count;
  last_refusal_ = reply.status;
  if (part.is_probe && reply.status == ReplyStatus::kWrongEpoch) return send_part(part);
  if (reply.status == ReplyStatus::kWaitingForRepair) queue_.let_claims_overtake(part.request);
  const MonotonicTime now = context_.runtime.get_time();
  if (reply.status == ReplyStatus::kWaitingForWriter && now >= next_contest_report_time_) {
    next_contest_report_time_ = now + kClientPresenceTimeout / 3;
    context_.directory->report_contested_volume(volume_);
  }
  if (part.operation == Operation::kAttach && attach_.handle_attach_refusal(reply)) {
    return send_part(part);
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
  queue_.let_claims_overtake(part->request);
  bytes_in_flight_ -= part->get_transfer_bytes();
  deferred_parts_.push_back(*part);
  parts_.erase(part);
  resumable_part_count_ = 0;
}

void VolumeSession::check_deferred_parts(MonotonicTime now) {
  if (deferred_parts_.empty() || now < next_resume_time_) return;
  next_resume_time_ = now + kSpaceRetryDelay;
  resumable_part_count_ = std::max<size_t>(resumable_part_count_, 1);
  const bool has_blocked_request = queue_.has_blocked_control_request();
  const auto must_fail = [&](const RequestPart& part) {
    return is_abandoned(*part.request) ||
           (has_blocked_request &&
            queue_.blocks_attachment_change(part.request, now - kRepairWaitTimeout));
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

// The primary delays a claim to give the last writer time to resume. After a gateway restart, that
// writer's requests may be queued behind the claim.
void VolumeSession::requeue_claim(PartIterator part) {
  RequestList removed;
  queue_.remove(part->request, removed);
  bytes_in_flight_ -= part->get_transfer_bytes();
  parts_.erase(part);
  removed.front().unfinished_part_count = 0;
  queue_.push(std::move(removed.front()));
}

void VolumeSession::handle_final_error(const RequestPart& part, ReplyStatus status) {
  Error error = make_reply_error(name_, part, status);
  // The primary still counts the standby as a user, so the session must stay able to detach.
  if (part.operation == Operation::kAttach && attach_.is_standby()) return fail_attach(error);
  const bool is_lost = status == ReplyStatus::kFenced || part.operation == Operation::kAttach ||
                       part.operation == Operation::kDetach;
  if (is_lost && !attach_.is_reader()) return close(std::move(error));
  fail_request(part.request, std::move(error));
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
  if (part.operation == Operation::kAttach) attach_.record_unknown_outcome();
}

void VolumeSession::abandon_all_attempts() {
  for (RequestPart& part : parts_) abandon_attempt(part);
  retry_timer_->stop();
  stalled_tick_count_ = 0;
  has_io_timed_out_ = false;
  retry_delay_ = {};
  last_refusal_ = ReplyStatus::kOk;
}

void VolumeSession::finish_request(RequestList::iterator request) {
  RequestList finished;
  queue_.remove(request, finished);
  if (completions_ != nullptr) completions_->push_all(finished);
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

void VolumeSession::fail_all_requests(const Error& error) {
  while (!queue_.is_empty()) fail_request(queue_.get_oldest(), error);
}

// The writes that follow a standby's attach must not be sent without it. A detach is still due.
void VolumeSession::fail_attach(const Error& error) {
  is_taking_over_ = false;
  while (!queue_.is_empty() && queue_.get_oldest()->operation != Operation::kDetach) {
    fail_request(queue_.get_oldest(), error);
  }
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
