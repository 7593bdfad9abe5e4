#include "admin/leader_calls.h"

#include "common/quantities.h"
#include "rpc/admin_ticket.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

LeaderCalls::LeaderCalls(Runtime& runtime, std::vector<std::string> addresses,
                         const Credential& credential, Handlers handlers)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      timer_(runtime.create_timer([this] { expire_calls(); })),
      connection_(connect_controllers(
          runtime, std::move(addresses), credential,
          {[this] { start_session(); }, [this](Frame& frame) { handle_frame(frame); }})) {}

void LeaderCalls::call(proto::AdminRequest request, const CallTimeouts& timeouts,
                       AdminCallback callback) {
  const uint64_t id = runtime_.generate_random() | 1;
  request.set_request_id(id);
  last_call_time_ = runtime_.get_time();
  send_request(calls_[id] = {std::move(request), timeouts, last_call_time_, std::move(callback)});
  if (!connection_->has_session() || !timer_->is_started()) timer_->start(Duration::zero());
}

void LeaderCalls::start_session() {
  ++session_count_;
  absence_start_time_.reset();
  session_check_ = handlers_.check_session(*connection_);
  for (const auto& [id, call] : calls_) send_request(call);
}

void LeaderCalls::send_request(const Call& call) {
  if (session_check_) connection_->send_to_leader(FrameType::kAdminRequest, call.request);
}

void LeaderCalls::handle_frame(const Frame& frame) {
  proto::AdminReply reply;
  if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
  const uint64_t id = reply.request_id();
  const auto entry = calls_.find(id);
  if (entry == calls_.end()) return;
  if (reply.has_ticket()) {
    if (adopt_ticket(entry->second.request, reply)) send_request(entry->second);
    return;
  }
  if (reply.error_code() == 0) return finish_call(id, std::move(reply));
  finish_call(id,
              make_error(static_cast<ErrorCode>(reply.error_code()), "{}", reply.error_message()));
}

std::optional<Error> LeaderCalls::find_failure(const Call& call) const {
  if (!session_check_) return session_check_.error();
  const MonotonicTime now = runtime_.get_time();
  const CallTimeouts& timeouts = call.timeouts;
  const bool is_overdue = now - call.start_time > timeouts.reply ||
                          (now > timeouts.deadline && now - call.start_time > kPollInterval);
  if (absence_start_time_) {
    const MonotonicTime wait_start_time = timeouts.includes_earlier_calls
                                              ? *absence_start_time_
                                              : std::max(*absence_start_time_, call.start_time);
    const Error error = connection_->get_last_error();
    if (is_overdue || now - wait_start_time > timeouts.leader || is_refusal(error))
      return handlers_.describe_failure(error);
  }
  if (!is_overdue) return std::nullopt;
  return handlers_.describe_failure(
      {ErrorCode::kTimeout, "the leader has not answered within " +
                                format_duration(std::min<Duration>(
                                    timeouts.reply, std::chrono::ceil<std::chrono::milliseconds>(
                                                        now - call.start_time)))});
}

void LeaderCalls::expire_calls() {
  if (calls_.empty()) return;
  timer_->start(kPollInterval);
  if (!connection_->has_session() && !absence_start_time_)
    absence_start_time_ = runtime_.get_time();
  std::map<uint64_t, Error> failures;
  for (const auto& [id, call] : calls_) {
    std::optional<Error> error = find_failure(call);
    if (!error) continue;
    if (call.request.has_ticket())
      error->message += "; the request was sent and may still take effect";
    failures.emplace(id, std::move(*error));
  }
  for (const auto& [id, error] : failures) finish_call(id, tl::unexpected(error));
}

void LeaderCalls::finish_call(uint64_t request_id, Result<proto::AdminReply> reply) {
  if (auto call = calls_.extract(request_id)) call.mapped().callback(std::move(reply));
}

}  // namespace buddy
