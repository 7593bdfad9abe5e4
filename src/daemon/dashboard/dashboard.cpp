#include "daemon/dashboard/dashboard.h"

#include <deque>

#include "admin/admin_json.h"
#include "admin/cluster_admin.h"
#include "admin/cluster_settings.h"
#include "control/admin/verdict.h"
#include "daemon/dashboard/assets.h"
#include "daemon/http/http_server.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kCacheDuration = 900ms;
constexpr Duration kSampleInterval = 5s;
constexpr Duration kHistoryDuration = 1h;
// A leader answers only while etcd confirms its leadership.
constexpr CallTimeouts kCallTimeouts{.reply = 2s, .leader = 500ms, .includes_earlier_calls = true};
constexpr int kMaxListedVolumes = 50;
constexpr int kBusiestVolumeCount = 10;
constexpr std::string_view kIcon =
    R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 16 16" fill="#2b62c9">)"
    R"(<path d="M1 3h6v10H1zM9 3h6v10H9z"/></svg>)";

// Only what the page shows, without reflection: this list has an entry per server.
Json describe_servers(const proto::ServerList& list) {
  Json servers = Json::array();
  for (const proto::ServerSummary& server : list.servers()) {
    if (server.mode() == proto::MODE_REMOVED) continue;
    servers.push_back(Json::array({server.name(), server.zone(), server.rack(), server.state(),
                                   format_enum_name(proto::ServerMode_Name(server.mode())),
                                   server.copy_count(), std::lround(server.absent_seconds())}));
  }
  return servers;
}

// The charts' values: degraded volumes, write p99, re-copy rate and unavailable volumes. Null is
// unknown.
Json make_sample(const proto::ClusterStatus& status) {
  const bool has_counts = std::ranges::all_of(status.cells(), &proto::CellStatus::is_known) &&
                          !status.control().leader().empty() &&
                          status.unknown_volume_count() == 0 && status.control().cluster_id() != 0;
  const proto::TrafficStatus& traffic = status.traffic();
  return Json::array({has_counts ? Json(status.volumes().degraded()) : Json(),
                      traffic.write_p99_seconds() > 0 ? Json(traffic.write_p99_seconds()) : Json(),
                      traffic.is_known() ? Json(status.recopy().bytes_per_second()) : Json(),
                      has_counts ? Json(status.volumes().unavailable()) : Json()});
}

HttpResponse make_json_response(const Json& document) {
  return {.content_type = "application/json",
          .body = document.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

template <typename Message>
HttpResponse make_response(const Result<Message>& message) {
  if (!message) return {.status = 503, .body = message.error().message};
  return make_json_response(convert_to_json(*message));
}

HttpHandler serve_asset(const char* content_type, std::string_view content) {
  return [=](std::string_view /*query*/, const HttpResponder& respond) {
    respond({.content_type = fmt::format("{}; charset=utf-8", content_type),
             .body = std::string(content)});
  };
}

class Dashboard final : public Listener {
 public:
  Dashboard(Runtime& runtime, const ControllerOptions& options, const CellAddresses& cells,
            Controller& controller)
      : runtime_(runtime),
        name_(options.name),
        controller_(controller),
        admin_(runtime, {.controller_addresses = options.controller_addresses,
                         .cells = cells,
                         .credential = options.credential}),
        sample_timer_(runtime.create_timer([this] { record_sample(); })) {
    // Otherwise every controller would stay connected to every cell.
    if (options.cell == kRootCell) schedule_sample();
  }

  Result<> listen(const std::string& address) {
    HttpRoutes routes = {{"/", serve_asset("text/html", kDashboardPage)},
                         {"/dashboard.css", serve_asset("text/css", kDashboardStyle)},
                         {"/dashboard.js", serve_asset("text/javascript", kDashboardScript)},
                         {"/favicon.ico", serve_asset("image/svg+xml", kIcon)},
                         {"/api/summary", std::bind_front(&Dashboard::serve_summary, this)},
                         {"/api/history", std::bind_front(&Dashboard::serve_history, this)},
                         {"/api/guests", std::bind_front(&Dashboard::serve_guests, this)},
                         {"/api/busiest", std::bind_front(&Dashboard::serve_busiest, this)},
                         {"/api/volumes", std::bind_front(&Dashboard::serve_volumes, this)}};
    return start_http_server(runtime_, address, std::move(routes))
        .map([this](std::unique_ptr<Listener> server) { server_ = std::move(server); });
  }

 private:
  struct Search {
    proto::AdminRequest request;
    HttpResponder respond;
    proto::VolumePage result;
  };

  void send_request(const proto::AdminRequest& request, AdminCallback callback) {
    admin_.call(request, {kCallTimeouts}, std::move(callback));
  }

  void fetch_status(std::function<void(const proto::ClusterStatus&)> callback) {
    proto::AdminRequest request;
    request.mutable_get_status();
    send_request(request, [this, callback = std::move(callback)](const auto& reply) {
      if (reply) return callback(reply->status());
      proto::ClusterStatus status = controller_.get_leaderless_status();
      if (reply.error().code == ErrorCode::kFailedPrecondition) {
        status.clear_findings();
        add_finding(status, proto::VERDICT_CRITICAL, "cell_unknown",
                    reply.error().message + ", and restart this controller");
      }
      callback(status);
    });
  }

  // On the wall clock, so that the controllers share one scan of the volumes at the leader.
  void schedule_sample() {
    sample_timer_->start(kSampleInterval -
                         std::chrono::system_clock::now().time_since_epoch() % kSampleInterval);
  }

  void record_sample() {
    schedule_sample();
    fetch_status([this](const proto::ClusterStatus& status) {
      history_.emplace_back(runtime_.get_time(), make_sample(status));
      while (history_.back().first - history_.front().first > kHistoryDuration)
        history_.pop_front();
    });
  }

  void serve_history(std::string_view /*query*/, const HttpResponder& respond) {
    Json samples = Json::array();
    const MonotonicTime now = runtime_.get_time();
    for (const auto& [time, values] : history_) {
      samples.push_back({{"age_seconds", to_seconds(now - time)}, {"values", values}});
    }
    respond(make_json_response(samples));
  }

  void serve_summary(std::string_view /*query*/, HttpResponder respond) {
    if (runtime_.get_time() < summary_expiry_time_) return respond(summary_);
    summary_responders_.push_back(std::move(respond));
    if (summary_responders_.size() > 1) return;
    fetch_status([this](const proto::ClusterStatus& status) {
      Json summary = {{"controller", name_},
                      {"status", convert_to_json(status)},
                      {"sample", make_sample(status)},
                      {"servers", nullptr}};
      if (status.control().leader().empty()) return finish_summary(summary);
      proto::AdminRequest request;
      request.mutable_list_servers();
      send_request(request, [this, summary = std::move(summary)](const auto& reply) mutable {
        if (reply) summary["servers"] = describe_servers(reply->server_list());
        finish_summary(summary);
      });
    });
  }

  void finish_summary(const Json& summary) {
    summary_ = make_json_response(summary);
    summary_expiry_time_ = runtime_.get_time() + kCacheDuration;
    for (const HttpResponder& respond : std::exchange(summary_responders_, {})) respond(summary_);
  }

  // The query is the name of a volume.
  void serve_guests(std::string_view query, HttpResponder respond) {
    const std::string name(query);
    if (const Result<> validity = validate_name("name", name); !validity)
      return respond({.status = 400, .body = validity.error().message});
    proto::AdminRequest request;
    request.mutable_list_guests()->set_name(name);
    send_request(request, [respond = std::move(respond)](const auto& reply) {
      respond(make_response(reply.map(&proto::AdminReply::guest_list)));
    });
  }

  void serve_busiest(std::string_view /*query*/, HttpResponder respond) {
    proto::AdminRequest request;
    request.mutable_top_volumes()->set_order(proto::ORDER_IOPS);
    request.mutable_top_volumes()->set_limit(kBusiestVolumeCount);
    send_request(request, [respond = std::move(respond)](const auto& reply) {
      respond(make_response(reply.map(&proto::AdminReply::volume_page)));
    });
  }

  // The query is "name=PART", "volume=NAME", "server=NAME", "gateway=NAME", "unavailable", or empty
  // for the volumes that are not healthy.
  void serve_volumes(std::string_view query, HttpResponder respond) {
    const size_t separator = std::min(query.find('='), query.size());
    const std::string_view key = query.substr(0, separator);
    const std::string value(query.substr(std::min(separator + 1, query.size())));
    // No name needs percent-encoding, so nothing matches a value that has any.
    if (!validate_name("name", "x" + value.substr(0, kMaxNameBytes - 1))) {
      return respond(make_json_response(convert_to_json(proto::VolumePage())));
    }
    if (searches_.size() >= kMaxHttpConnections)
      return respond({.status = 503, .body = "too many searches"});
    if (key == "volume") return serve_volume(value, std::move(respond));
    proto::ListVolumes& list = *searches_.emplace_back(Search{.respond = std::move(respond)})
                                    .request.mutable_list_volumes();
    if (key == "server") {
      list.set_server(value);
    } else if (key == "gateway") {
      list.set_gateway(value);
    } else {
      list.set_name_part(value);
    }
    list.set_excludes_healthy(value.empty());
    if (key == "unavailable") list.set_state(proto::VOLUME_UNAVAILABLE);
    if (searches_.size() == 1) continue_search();
  }

  // Responds with a page of at most one volume.
  void serve_volume(const std::string& name, HttpResponder respond) {
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(name);
    send_request(request, [respond = std::move(respond)](const auto& reply) {
      if (!reply && reply.error().code != ErrorCode::kNotFound)
        return respond({.status = 503, .body = reply.error().message});
      proto::VolumePage page;
      if (reply) *page.add_volumes() = reply->volume();
      respond(make_json_response(convert_to_json(page)));
    });
  }

  // The leader scans a bounded number of volumes for each page.
  void continue_search() {
    Search& search = searches_.front();
    proto::ListVolumes& list = *search.request.mutable_list_volumes();
    list.set_limit(kMaxListedVolumes - search.result.volumes_size());
    list.set_after_name(search.result.next_after_name());
    send_request(search.request, [this, &search](const Result<proto::AdminReply>& reply) {
      if (reply) {
        search.result.clear_next_after_name();
        search.result.MergeFrom(reply->volume_page());
        if (!search.result.next_after_name().empty() &&
            search.result.volumes_size() < kMaxListedVolumes)
          return continue_search();
      }
      search.respond(make_response(reply.map([&](const auto&) { return search.result; })));
      searches_.pop_front();
      if (!searches_.empty()) continue_search();
    });
  }

  Runtime& runtime_;
  const std::string name_;
  Controller& controller_;
  ClusterAdmin admin_;
  std::deque<std::pair<MonotonicTime, Json>> history_;
  HttpResponse summary_;
  MonotonicTime summary_expiry_time_ = MonotonicTime::min();
  std::vector<HttpResponder> summary_responders_;
  std::deque<Search> searches_;  // The first one is running.
  std::unique_ptr<Timer> sample_timer_;
  std::unique_ptr<Listener> server_;
};

}  // namespace

Result<std::unique_ptr<Listener>> start_dashboard(Runtime& runtime, const std::string& address,
                                                  const ControllerOptions& options,
                                                  Controller& controller,
                                                  const CellAddresses& cells) {
  auto dashboard = std::make_unique<Dashboard>(runtime, options, cells, controller);
  RETURN_IF_ERROR(dashboard->listen(address));
  return dashboard;
}

}  // namespace buddy
