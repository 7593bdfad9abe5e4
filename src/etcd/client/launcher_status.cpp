#include "etcd/client/launcher_status.h"

#include <algorithm>

#include "etcd/client/etcd_api.h"

namespace buddy {
namespace {

constexpr const char* kTarget = "/buddy/launcher";

}  // namespace

std::optional<LauncherStatus> fetch_launcher_status(HttpsClient& client,
                                                    const std::set<uint64_t>& vouched_incarnations,
                                                    Duration timeout) {
  const auto response = client.send_request({.target = kTarget,
                                             .body = Json(vouched_incarnations).dump(),
                                             .timeout = timeout,
                                             .hedge_interval = timeout,
                                             .requires_status_ok = false});
  if (!response) return std::nullopt;
  try {
    const Json body = Json::parse(response->body);
    return LauncherStatus{body.at("name"), body.at("message"), body.at("incarnation")};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

HttpsResponse encode_launcher_status(const LauncherStatus& status) {
  // etcd's own errors have a "message" too, which clients report.
  const Json body = {
      {"name", status.name}, {"message", status.reason}, {"incarnation", status.incarnation}};
  return {kStatusServiceUnavailable, body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

bool is_vouched_by(const HttpRequest& request, uint64_t incarnation) {
  if (request.target != kTarget || incarnation == 0) return false;
  const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  return body.is_array() && std::find(body.begin(), body.end(), incarnation) != body.end();
}

}  // namespace buddy
