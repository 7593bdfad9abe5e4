#include "daemon/dashboard/dashboard.h"

#include "admin/admin_json.h"
#include "admin/cluster_settings.h"
#include "daemon/dashboard/assets.h"

namespace buddy {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kCacheDuration = 900ms;
constexpr std::string_view kIcon =
    R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 16 16" fill="#2b62c9">)"
    R"(<path d="M1 3h6v10H1zM9 3h6v10H9z"/></svg>)";

// Only what the fleet map shows, without reflection: this list has an entry per server.
Json describe_servers(const proto::ServerList& list) {
  Json servers = Json::array();
  for (const proto::ServerSummary& server : list.servers()) {
    if (server.mode() == proto::MODE_REMOVED) continue;
    servers.push_back(Json::array({server.name(), server.zone(), server.rack(), server.state(),
                                   format_enum_name(proto::ServerMode_Name(server.mode())),
                                   server.copy_count()}));
  }
  return servers;
}

HttpResponse build_summary(const QueryFunction& query) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const proto::AdminReply status_reply = query(request);
  if (status_reply.error_code() != 0) return {.status = 503, .body = status_reply.error_message()};
  request.mutable_list_servers();
  const Json summary = {{"status", convert_to_json(status_reply.status())},
                        {"servers", describe_servers(query(request).server_list())}};
  return {.content_type = "application/json",
          .body = summary.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

auto serve_asset(const char* content_type, std::string_view content) {
  return [=](const HttpResponder& respond) {
    respond({.content_type = fmt::format("{}; charset=utf-8", content_type),
             .body = std::string(content)});
  };
}

}  // namespace

HttpRoutes make_dashboard_routes(Runtime& runtime, QueryFunction query) {
  auto serve_summary = [&runtime, query = std::move(query), summary = HttpResponse(),
                        expiry_time = MonotonicTime::min()](const HttpResponder& respond) mutable {
    if (runtime.get_time() >= expiry_time) {
      summary = build_summary(query);
      expiry_time = runtime.get_time() + kCacheDuration;
    }
    respond(summary);
  };
  return {{"/", serve_asset("text/html", kDashboardPage)},
          {"/dashboard.css", serve_asset("text/css", kDashboardStyle)},
          {"/dashboard.js", serve_asset("text/javascript", kDashboardScript)},
          {"/favicon.ico", serve_asset("image/svg+xml", kIcon)},
          {"/api/summary", std::move(serve_summary)}};
}

}  // namespace buddy
