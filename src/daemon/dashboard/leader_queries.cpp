#include "daemon/dashboard/leader_queries.h"

namespace buddy {
namespace {

// A leader answers only while etcd confirms its leadership.
constexpr Duration kReplyTimeout = 2s;

}  // namespace

LeaderQueries::LeaderQueries(Runtime& runtime, const ControllerOptions& options)
    : runtime_(runtime) {
  const auto resend_requests = [this] {
    for (const auto& [id, call] : calls_)
      connection_->send_to_leader(FrameType::kAdminRequest, call.request);
  };
  const auto handle_frame = [this](const Frame& frame) {
    proto::AdminReply reply;
    if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
    const uint64_t request_id = reply.request_id();
    if (reply.error_code() == 0) return finish_call(request_id, std::move(reply));
    finish_call(request_id, make_error(ErrorCode{reply.error_code()}, "{}", reply.error_message()));
  };
  connection_ = connect_controllers(runtime, options.controller_addresses, options.credential,
                                    {resend_requests, handle_frame});
}

void LeaderQueries::send_request(proto::AdminRequest request, Callback callback) {
  if (!connection_->has_session()) return callback(tl::unexpected(connection_->get_last_error()));
  const uint64_t id = ++last_request_id_;
  request.set_request_id(id);
  connection_->send_to_leader(FrameType::kAdminRequest, request);
  auto timer = runtime_.create_timer([this, id] {
    finish_call(id, make_error(ErrorCode::kTimeout, "the leader does not answer"));
  });
  timer->start(kReplyTimeout);
  calls_[id] = {std::move(request), std::move(callback), std::move(timer)};
}

void LeaderQueries::finish_call(uint64_t request_id, Result<proto::AdminReply> reply) {
  if (auto call = calls_.extract(request_id)) call.mapped().callback(std::move(reply));
}

}  // namespace buddy
