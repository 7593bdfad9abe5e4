#include "api/api_service.h"

#include <future>

#include "api/openapi_text.h"
#include "api/token.h"
#include "common/check.h"
#include "common/log.h"
#include "rpc/rights.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr std::string_view kDescriptionOperationId = "get_description";

Result<> validate_path_names(const ApiJson& parameters) {
  for (const std::string name : {"volume", "snapshot"}) {
    if (!parameters.contains(name)) continue;
    RETURN_IF_ERROR(validate_name(name + " name", parameters[name].get<std::string>()));
  }
  return {};
}

}  // namespace

ApiService::ApiService(EventLoop& loop, uint32_t requests_per_second)
    : loop_(loop), sessions_(loop, requests_per_second) {
  add_volume_operations(operations_);
  add_snapshot_operations(operations_);
  add_attachment_operations(operations_);
  add_status_operations(operations_);
  const std::vector<std::string> ids = description_.list_operation_ids();
  for (const std::string& id : ids)
    CHECK(operations_.contains(id) || id == kDescriptionOperationId);
  CHECK_EQ(operations_.size() + 1, ids.size());
}

HttpsResponse ApiService::handle_request(const HttpsRequest& request) {
  HttpsResponse response = admit_request(request);
  if (response.status == 401 || response.status == 403 || response.status >= 500) {
    log_event(LogLevel::kWarning, "api_request_failed", "peer={} request={} status={} response={}",
              request.peer_host, quote_text(request.method + " " + request.target), response.status,
              response.body);
  }
  loop_.post([this, status = response.status] { ++response_counts_[status]; });
  return response;
}

HttpsResponse ApiService::admit_request(const HttpsRequest& request) {
  const auto parsed = description_.parse_request(request);
  if (parsed && parsed->operation_id == kDescriptionOperationId)
    return {200, std::string(kOpenApiText)};
  const Result<Key> key = parse_authorization(request.authorization);
  if (!key) return make_error_response(key.error());
  if (!parsed) return parsed.error();
  if (const Result<> names = validate_path_names(parsed->parameters); !names)
    return make_error_response(names.error());
  // The cluster checks this too, but its refusal has the code of an invalid key.
  const Right right = request.method == "GET" ? Right::kInspect : Right::kManageVolumes;
  if (const Result<> permission = check_right(key->principal, right); !permission)
    return make_error_response(403, "permission_denied", permission.error().message);

  using Admission = tl::expected<std::shared_ptr<KeySession>, HttpsResponse>;
  const auto promise = std::make_shared<std::promise<Admission>>();
  std::future<Admission> future = promise->get_future();
  loop_.post(
      [&, promise] { promise->set_value(sessions_.begin_request(*key, request.peer_host)); });
  Admission session = future.get();
  if (!session) return session.error();
  HttpsResponse response = run_operation(*parsed, **session, request.has_peer_closed);
  // The session moves, because only the loop's thread may destroy it.
  loop_.post([this, session = std::move(*session), is_refused = response.status == 401] {
    sessions_.end_request(session, is_refused);
  });
  return response;
}

HttpsResponse ApiService::run_operation(const ParsedRequest& request, KeySession& session,
                                        const std::function<bool()>& is_cancelled) {
  AdminClient client(loop_, *session.admin);
  client.set_deadline(kRequestTimeout);
  client.set_cancellation_check(is_cancelled);
  const Result<ApiReply> reply = operations_.at(request.operation_id)(
      {client, request.parameters, request.body, scan_mutex_, session.is_accepted});
  if (!reply) return make_error_response(reply.error());
  if (reply->body.is_null()) return {reply->status};
  return {reply->status, reply->body.dump(-1, ' ', false, ApiJson::error_handler_t::replace)};
}

void ApiService::collect_metrics(MetricList& metrics) const {
  for (const auto& [status, count] : response_counts_) {
    add_metric(metrics, "buddy_api_responses_total", "Responses of the API, by HTTP status.", count,
               {{"status", std::to_string(status)}});
  }
}

}  // namespace buddy
