#include "admin/log_proof_client.h"

#include <optional>

#include "rpc/channel.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {
namespace {

constexpr Duration kProofTimeout = 500ms;

}  // namespace

Result<proto::LogProof> fetch_log_proof(const ClientConfig& cluster) {
  auto created = create_event_loop();
  RETURN_IF_ERROR(created);
  EventLoop& loop = **created;
  proto::AdminRequest request;
  request.set_request_id(1);
  request.mutable_get_log_proof();

  const std::vector<std::string>& addresses = cluster.controller_addresses;
  std::optional<proto::LogProof> proof;
  std::vector<std::string> reasons;
  std::vector<std::unique_ptr<Channel>> channels;
  for (size_t index = 0; index < addresses.size(); ++index) {
    reasons.push_back(addresses[index] + ": no answer");
    const auto on_frame = [&, index](Frame& frame) {
      proto::AdminReply reply;
      if (frame.type != FrameType::kAdminReply || !frame.decode_message(reply)) return;
      reasons[index] = fmt::format("{}: {}", addresses[index], reply.error_message());
      if (!reply.has_log_proof()) return;
      proof = reply.log_proof();
      loop.stop();
    };
    channels.push_back(connect_channel(loop, addresses[index], cluster.credential,
                                       {.on_frame = on_frame, .on_closed = [](const Error&) {}}));
    channels.back()->send_message(FrameType::kAdminRequest, request);
  }
  const std::unique_ptr<Timer> timer = loop.create_timer([&loop] { loop.stop(); });
  timer->start(kProofTimeout);
  loop.run();
  if (proof) return *proof;
  return make_error(ErrorCode::kUnavailable, "no controller can prove the log current ({})",
                    fmt::join(reasons, "; "));
}

}  // namespace buddy
