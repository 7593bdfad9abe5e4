#include "api/operations.h"

#include <absl/strings/numbers.h>

#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr Duration kScanWaitTimeout = 10s;
constexpr Duration kDuplicateTimeout = 3s;
constexpr Duration kDuplicatePollInterval = 20ms;

}  // namespace

Result<proto::AdminReply> ApiCall::scan_cluster(const proto::AdminRequest& request) const {
  // An invalid key must not hold the mutex while it awaits its refusal.
  if (!is_key_accepted) {
    proto::AdminRequest probe;
    probe.mutable_get_budget();
    RETURN_IF_ERROR(client.call_available_cells(probe));
  }
  const std::unique_lock lock(scan_mutex, kScanWaitTimeout);
  if (!lock) return make_error(ErrorCode::kUnavailable, "too many lists are being read");
  return client.call_available_cells(request);
}

Result<> ApiCall::expect_volume(const std::string& text) const {
  return parse_volume_id(text).map([this](VolumeId volume) { client.expect_volume(volume); });
}

Result<VolumeId> parse_volume_id(const std::string& text) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(text, &id) || id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not the id of a volume",
                      quote_text(text));
  }
  return VolumeId{id};
}

Result<ApiReply> wait_for_duplicate(const ApiCall& call,
                                    const std::function<Result<ApiReply>()>& attempt) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kDuplicateTimeout;
  for (;; call.client.pause(kDuplicatePollInterval)) {
    Result<ApiReply> reply = attempt();
    if (reply || reply.error().code != ErrorCode::kUnavailable ||
        std::chrono::steady_clock::now() >= deadline) {
      return reply;
    }
  }
}

}  // namespace buddy
