#include "daemon/api_daemon.h"

#include "api/api_service.h"
#include "daemon/daemon_loop.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr Duration kReloadInterval = 1s;

}  // namespace

void read_tuning(ConfigTable& table, ApiConfig& config) {
  table.read_count("requests_per_second", config.requests_per_second, 1, 100'000);
  table.read_path("certificate_file", config.https.certificate_path);
  config.https.private_key_path = config.https.certificate_path;
  table.read_path("private_key_file", config.https.private_key_path);
}

Result<ApiConfig> load_api_config(const std::filesystem::path& path) {
  auto root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  root->require({"api"});
  ApiConfig config{.path = std::filesystem::absolute(path)};
  ConfigTable table = root->get_table("api");
  table.require({"address", "certificate_file"});
  table.ignore({"name"});
  read_tuning(table, config);
  table.read_address("metrics_address", config.metrics_address);
  std::string address;
  table.read_address("address", address);
  std::string listen_host = select_listen_host(address);
  table.read("listen_host", listen_host);
  config.https.listen_address =
      join_address(listen_host, parse_host_and_port(address).value_or(HostAndPort{}).port);
  ConfigTable cluster = root->get_table("cluster");
  config.cells = read_cells(cluster);
  RETURN_IF_ERROR(root->finish());
  return config;
}

Result<> run_api(const ApiConfig& config) {
  auto created_loop = create_daemon_loop(config);
  RETURN_IF_ERROR(created_loop);
  EventLoop& loop = **created_loop;
  ApiService service(loop, config.requests_per_second);
  service.set_cells(config.cells);
  std::unique_ptr<Timer> reload_timer;
  std::filesystem::file_time_type loaded_time;
  reload_timer = loop.create_timer([&] {
    reload_timer->start(kReloadInterval);
    std::error_code error;
    const auto write_time = std::filesystem::last_write_time(config.path, error);
    if (std::exchange(loaded_time, write_time) == write_time) return;
    if (const Result<ApiConfig> current = load_api_config(config.path)) {
      service.set_cells(current->cells);
    } else {
      log_event(LogLevel::kWarning, "config_unusable", "error=\"{}\"", current.error().message);
    }
  });
  reload_timer->start(kReloadInterval);

  auto server =
      open_https_server(config.https, std::bind_front(&ApiService::handle_request, &service));
  RETURN_IF_ERROR(server);
  // What the last requests have posted runs first.
  const auto shut_down = [&] { (*server)->shut_down([&] { loop.post([&] { loop.stop(); }); }); };
  return run_daemon_loop(loop, config, {{"/metrics", make_collector(service)}}, shut_down, [&] {
    (*server)->start_serving();
    return true;
  });
}

}  // namespace buddy
