#include "cli/stop_permission.h"

#include <fmt/ranges.h>

#include "common/name_list.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedNames = 5;

}  // namespace

Result<proto::StopVerdict> wait_for_stop_verdict(
    AdminClient& client, const proto::CheckStop& selection, Duration timeout,
    const std::function<void(const std::string&)>& on_wait) {
  proto::AdminRequest request;
  *request.mutable_check_stop() = selection;
  const auto start_time = std::chrono::steady_clock::now();
  for (;; client.pause(250ms)) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    const Result<proto::AdminReply> reply = client.call(request);
    RETURN_IF_ERROR(reply);
    const proto::StopVerdict& verdict = reply->stop_verdict();
    if (const Result<> result = check_stop_verdict(verdict); !result) {
      if (elapsed >= timeout) return verdict;
      on_wait(result.error().message);
    } else if (from_seconds(verdict.control_state_age_seconds()) <= elapsed) {
      // Earlier evidence misses a control process or a path that failed just before this call.
      return verdict;
    }
  }
}

Result<> check_stop_verdict(const proto::StopVerdict& verdict) {
  if (verdict.is_ok()) return {};
  std::vector<std::string> reasons;
  for (const proto::StopObstacle& obstacle : verdict.obstacles()) {
    reasons.push_back(obstacle.volume_count() == 0
                          ? obstacle.reason()
                          : fmt::format("{} volume(s) would not serve, such as {} ({})",
                                        obstacle.volume_count(), obstacle.example_volume(),
                                        obstacle.reason()));
  }
  const std::vector<std::string> names(verdict.names().begin(), verdict.names().end());
  return make_error(ErrorCode::kFailedPrecondition, "not ok to stop {}: {}",
                    format_names(names, kMaxListedNames), fmt::join(reasons, "; "));
}

}  // namespace buddy
