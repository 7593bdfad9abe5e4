#include "admin/socket_requests.h"

namespace buddy {
namespace {

constexpr Duration kOpenTimeout = 10s;
// A gateway may be reconnecting, and the leader may not yet know of the attachment at its key.
constexpr int kMaxOpenAttemptCount = 30;
constexpr Duration kOpenRetryDelay = 100ms;
constexpr Duration kCheckTimeout = 250ms;

}  // namespace

Result<std::string> open_socket(AdminClient& client, const std::string& gateway,
                                const std::string& endpoint) {
  proto::AdminRequest request;
  request.mutable_open_socket()->set_gateway(gateway);
  request.mutable_open_socket()->set_endpoint(endpoint);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<proto::AdminReply> reply = client.call(request, kOpenTimeout);
    if (reply) return reply->socket_path();
    const Error& error = reply.error();
    const bool may_pass =
        error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnauthenticated;
    if (!may_pass || attempt_count == kMaxOpenAttemptCount) {
      return make_error(may_pass ? ErrorCode::kUnavailable : error.code,
                        "the volume is attached, but gateway {} has not confirmed its socket, so "
                        "repeat the command: {}",
                        gateway, error.message);
    }
    client.pause(kOpenRetryDelay);
  }
}

void remove_ended_sockets(AdminClient& client, const std::string& volume_name) {
  proto::AdminRequest request;
  request.mutable_check_sockets()->set_name(volume_name);
  std::ignore = client.call(request, kCheckTimeout);
}

}  // namespace buddy
