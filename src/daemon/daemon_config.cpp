#include "daemon/daemon_config.h"

#include <sys/stat.h>

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "admin/cluster_settings.h"
#include "common/log.h"
#include "common/quantities.h"
#include "rpc/validation.h"
#include "runtime/file_system.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr uint64_t kMinLoopCapacityBytes = 16 * kMiB;
constexpr uint64_t kMinCacheBytes = 4 * kMiB;
// The share of the file system that a server uses unless `capacity` is set.
constexpr uint64_t kDefaultCapacityPercent = 90;

template <typename Value>
void read_choice(ConfigTable& table, const std::string& key, Value& value,
                 const std::vector<std::pair<std::string, Value>>& choices) {
  table.read_scalar(key, [&](const std::string& text) -> Result<> {
    std::string expected_names;
    for (const auto& [name, choice] : choices) {
      if (name == text) {
        value = choice;
        return {};
      }
      if (!expected_names.empty()) expected_names += name == choices.back().first ? " or " : ", ";
      expected_names += name;
    }
    return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected {}", text,
                      expected_names);
  });
}

void read_size_at_least(ConfigTable& table, const std::string& key, uint64_t& size_bytes,
                        uint64_t minimum_bytes) {
  table.read_size(key, size_bytes);
  if (size_bytes >= minimum_bytes) return;
  table.reject(key, fmt::format("{} is below the minimum of {}", format_size(size_bytes),
                                format_size(minimum_bytes)));
}

void read_log_level(ConfigTable& table, LogLevel& level) {
  read_choice(table, "log_level", level,
              {{"debug", LogLevel::kDebug},
               {"info", LogLevel::kInfo},
               {"warning", LogLevel::kWarning},
               {"error", LogLevel::kError}});
}

HostAndPort split_address(const std::string& address) {
  return parse_host_and_port(address).value_or(HostAndPort{});
}

std::string read_listen_host(ConfigTable& table, const std::string& address) {
  std::string host = select_listen_host(address);
  table.read("listen_host", host);
  return host;
}

// How other machines reach `listen_address` on the machine that has `own_address`.
std::string select_advertised_address(const std::string& listen_address,
                                      const std::string& own_address) {
  const HostAndPort listener = split_address(listen_address);
  return is_wildcard_host(listener.host)
             ? join_address(split_address(own_address).host, listener.port)
             : listen_address;
}

std::string get_machine_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

// A Unix socket is preferred, because only its clients can be identified.
std::string select_gateway_address(const std::vector<std::string>& listen_addresses) {
  for (const std::string& address : listen_addresses) {
    if (const auto path = get_unix_path(address)) {
      return "unix:" + std::filesystem::absolute(*path).string();
    }
  }
  if (listen_addresses.empty()) return "";
  return select_advertised_address(listen_addresses.front(), join_address(get_machine_name(), 0));
}

CellId read_own_cell(ConfigTable& table, const ClientConfig& cluster) {
  const CellId cell = read_cell(table, "cell");
  const auto controllers = find_controllers(cluster.cells, cell);
  if (controllers) return cell;
  if (cell != kRootCell) table.reject("cell", controllers.error().message);
  return kRootCell;
}

TlsFiles read_tls_files(ConfigTable& table) {
  std::string directory;
  table.require({"tls_directory"});
  table.read_path("tls_directory", directory);
  return get_tls_files(directory);
}

// The highest directory above `directory`, or itself, on the same file system.
std::string find_mount_point(const std::string& directory) {
  const auto get_device = [](const std::filesystem::path& path) {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
  };
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  while (path.has_relative_path() && get_device(path.parent_path()) == get_device(path)) {
    path = path.parent_path();
  }
  return path;
}

std::filesystem::path get_store_path(const ServerConfig& config, uint32_t loop_index) {
  return std::filesystem::path(config.data_directory) / fmt::format("loop-{}.store", loop_index);
}

// Returns the capacity of all loops together.
Result<uint64_t> select_capacity(const ServerConfig& config) {
  const uint64_t file_system_bytes = std::filesystem::space(config.data_directory).capacity;
  const uint64_t file_bytes = find_max_file_bytes(config.data_directory);
  const uint64_t capacity_bytes = config.capacity_bytes != 0
                                      ? config.capacity_bytes
                                      : file_system_bytes / 100 * kDefaultCapacityPercent;
  std::string problem;
  if (capacity_bytes > file_system_bytes) {
    problem = fmt::format("capacity {} exceeds the {} of the file system of {}: lower it",
                          format_size(capacity_bytes), format_size(file_system_bytes),
                          config.data_directory);
  } else if (capacity_bytes / config.loop_count > file_bytes) {
    problem = fmt::format(
        "capacity {} needs files above the limit of {} in {}: lower it, or set loops to at least "
        "{}",
        format_size(capacity_bytes), format_size(file_bytes), config.data_directory,
        divide_rounding_up(capacity_bytes, std::max(file_bytes, kMiB)));
  }
  if (problem.empty()) return capacity_bytes;
  if (config.capacity_bytes != 0 && !config.is_overcommit_allowed) {
    return make_error(ErrorCode::kInvalidArgument, "{}", problem);
  }
  const uint64_t used_bytes =
      config.capacity_bytes != 0 ? capacity_bytes : file_bytes * config.loop_count;
  log_event(LogLevel::kWarning, "capacity_unavailable", "capacity_bytes={} reason=\"{}\"",
            used_bytes, problem);
  return used_bytes;
}

// `read_keys` receives the root table and the role's table.
template <typename Config, typename ReadKeys>
Result<Config> load_config(const std::filesystem::path& path, const std::string& role,
                           ReadKeys read_keys) {
  auto root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  if (!root->contains(role)) {
    return make_error(ErrorCode::kInvalidArgument, "{0}: no [{1}] table, which `buddy {1}` needs",
                      path.string(), role);
  }
  Config config;
  ConfigTable table = root->get_table(role);
  read_tuning(table, config);
  read_keys(*root, table, config);
  RETURN_IF_ERROR(root->finish());
  return config;
}

constexpr std::array<std::pair<const char*, std::string_view>, 3> kRemovedGatewayKeys{{
    {"force_attach", "use `buddy volume attach --replace NAME`"},
    {"shared_exports", "use `buddy volume attach --shared` for each writer"},
    {"multi_connection", "list the programs that connect directly in direct_clients"},
}};

// A gateway with only Unix sockets may run as a user who can write nowhere but beside them.
std::filesystem::path get_default_state_directory(const std::filesystem::path& config_path,
                                                  const GatewayOptions& options) {
  if (const char* unit_directory = secure_getenv("STATE_DIRECTORY")) return unit_directory;
  std::filesystem::path directory = absolute(config_path).parent_path();
  if (access(directory.c_str(), W_OK) == 0 || options.listen_addresses.empty()) return directory;
  const auto socket_path = get_unix_path(options.listen_addresses.front());
  return socket_path ? std::filesystem::path(*socket_path).parent_path() : directory;
}

}  // namespace

void read_tuning(ConfigTable& table, ServerConfig& config) {
  read_log_level(table, config.log_level);
  table.read_scalar("physical_host", [&](const std::string& text) {
    config.physical_host = text;
    return validate_physical_host(text);
  });
  table.read_count("loops", config.loop_count, 1, kMaxLoopCount);
  table.read_size("capacity", config.capacity_bytes);
  table.read("allow_overcommit", config.is_overcommit_allowed);
  read_size_at_least(table, "cache", config.cache_bytes, kMinCacheBytes);
  if (table.contains("capacity") &&
      config.capacity_bytes < kMinLoopCapacityBytes * config.loop_count) {
    table.reject("capacity", fmt::format("{} is below the minimum of {} per loop",
                                         format_size(config.capacity_bytes),
                                         format_size(kMinLoopCapacityBytes)));
  }
}

void read_tuning(ConfigTable& table, ControllerConfig& config) {
  read_log_level(table, config.log_level);
  auto record_count = static_cast<uint32_t>(config.options.snapshot_interval_records);
  table.read_count("snapshot_interval_records", record_count, 10, 1'000'000);
  config.options.snapshot_interval_records = record_count;
}

void read_tuning(ConfigTable& table, GatewayConfig& config) {
  GatewayOptions& options = config.options;
  read_log_level(table, config.log_level);
  table.read_addresses("listen", options.listen_addresses, /*is_unix_allowed=*/true);
  table.read_duration("io_timeout", options.client.io_timeout);
  if (options.client.io_timeout == 0s) table.reject("io_timeout", "must be above 0");
  table.read("socket_group_access", options.has_group_access);
  table.read_path("state_directory", options.state_directory);
  table.read("direct_clients", options.direct_clients);
  for (const auto& [key, replacement] : kRemovedGatewayKeys) {
    if (!table.contains(key)) continue;
    table.ignore({key});
    table.reject(key, fmt::format("has been removed: {}", replacement));
  }
  auto connection_count = static_cast<uint32_t>(options.max_connection_count);
  table.read_count("max_connections", connection_count, 1, 1'000'000);
  options.max_connection_count = connection_count;
  read_size_at_least(table, "connection_buffer", options.max_connection_buffer_bytes,
                     kMaxPayloadBytes);
  read_size_at_least(table, "total_buffer", options.max_total_buffer_bytes, kMinTotalBufferBytes);
  table.read_duration("shutdown_timeout", options.shutdown_timeout);
}

void read_tuning(ConfigTable& table, EtcdConfig& config) {
  read_log_level(table, config.log_level);
  // An etcd beside this executable, as in a bundle, takes precedence over PATH.
  const auto bundled_path = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "etcd";
  if (std::filesystem::is_regular_file(bundled_path)) config.options.etcd_program = bundled_path;
  table.read_path("program", config.options.etcd_program);
}

Result<ServerConfig> load_server_config(const std::filesystem::path& path) {
  const auto read_keys = [](ConfigTable& root, ConfigTable& table, ServerConfig& config) {
    table.require({"name", "zone", "rack", "address", "data_directory"});
    table.read_name("name", config.name);
    table.read_name("zone", config.zone);
    table.read_name("rack", config.rack);
    table.read_address("address", config.address);
    if (split_address(config.address).port + config.loop_count * kPortsPerLoop - 1 > kMaxPort) {
      table.reject("address",
                   fmt::format("loops = {} needs {} consecutive ports, which end above {}",
                               config.loop_count, config.loop_count * kPortsPerLoop, kMaxPort));
    }
    const std::string host = split_address(config.address).host;
    if (is_wildcard_host(host)) {
      table.reject("address", fmt::format("other machines cannot connect to {}: give this server's "
                                          "own host, and set listen_host for all interfaces",
                                          host));
    }
    config.listen_host = read_listen_host(table, config.address);
    table.read_address("metrics_address", config.metrics_address);
    table.read_path("data_directory", config.data_directory);
    config.cluster = read_client_config(root, Right::kActAsServer);
    config.cell = read_own_cell(table, config.cluster);
    const Principal principal = config.cluster.credential.get_key()->principal;
    if (const Result<> result = check_server_name(principal, config.name); !result)
      table.reject("name", result.error().message);
  };
  return load_config<ServerConfig>(path, "server", read_keys);
}

Result<ControllerConfig> load_controller_config(const std::filesystem::path& path) {
  const auto read_keys = [](ConfigTable& root, ConfigTable& table, ControllerConfig& config) {
    ControllerOptions& options = config.options;
    table.require({"name", "address", "data_directory", "etcd_endpoints"});
    table.read_name("name", options.name);
    std::string address;
    table.read_address("address", address);
    options.listen_address =
        join_address(read_listen_host(table, address), split_address(address).port);
    table.read_address("metrics_address", config.metrics_address);
    table.read_address("dashboard_address", config.dashboard_address);
    table.read_path("data_directory", config.data_directory);
    options.position_path = config.data_directory + "/log_position";
    table.read_addresses("etcd_endpoints", config.etcd.endpoints);
    config.etcd.tls = read_tls_files(table);

    const ClientConfig cluster = read_client_config(root, Right::kActAsController);
    options.cell = read_own_cell(table, cluster);
    config.cells = cluster.cells;
    options.cell_count = to_integer(cluster.cells.rbegin()->first) + 1;
    options.cells = cluster.cells;
    const auto& addresses = cluster.cells.at(options.cell);
    options.credential = cluster.credential;
    options.controller_addresses = addresses;
    options.dashboard_address = select_advertised_address(config.dashboard_address, address);
    options.index = std::ranges::find(addresses, address) - addresses.begin();
    if (options.index == addresses.size()) {
      table.reject("address", fmt::format("'{}' is not listed in {}", address,
                                          options.cell == kRootCell
                                              ? "cluster.controllers"
                                              : "the controllers of its [[cluster.cell]]"));
    }
    ConfigTable settings = root.get_table("settings");
    options.initial_settings = read_settings(settings);
  };
  return load_config<ControllerConfig>(path, "controller", read_keys);
}

Result<GatewayConfig> load_gateway_config(const std::filesystem::path& path) {
  const auto read_keys = [&path](ConfigTable& root, ConfigTable& table, GatewayConfig& config) {
    config.default_state_directory = get_default_state_directory(path, config.options);
    if (config.options.state_directory.empty()) {
      config.options.state_directory = config.default_state_directory;
    }
    table.read_address("metrics_address", config.metrics_address);
    table.read("public_guest_metrics", config.are_guest_metrics_public);
    const ClientConfig cluster = read_client_config(root, std::nullopt);
    apply_client_config(cluster, path, config.options.client);
    std::string name;
    table.read_name("name", name);
    config.options.client.gateway_name = name.empty() ? get_machine_name() : name;
    const Principal principal = cluster.credential.get_key()->principal;
    if (!has_right(principal, Right::kUseAnyVolume) &&
        !is_gateway_key(principal, config.options.client.gateway_name)) {
      table.reject(
          "name",
          fmt::format(
              "gateway '{}' needs a gateway's key of that name, but key_file has the {} key '{}'",
              config.options.client.gateway_name, get_role_name(principal.role), principal.name));
    }
    config.options.client.gateway_address = select_gateway_address(config.options.listen_addresses);
    const auto nbd_path = get_unix_path(config.options.client.gateway_address);
    config.options.socket_directory =
        nbd_path ? std::filesystem::path(*nbd_path).parent_path()
                 : std::filesystem::absolute(config.options.state_directory);
    // The markers must outlast a change of the machine's name.
    if (!name.empty()) config.options.state_name = name;
  };
  return load_config<GatewayConfig>(path, "gateway", read_keys);
}

Result<EtcdConfig> load_etcd_config(const std::filesystem::path& path) {
  const auto read_keys = [](ConfigTable& root, ConfigTable& table, EtcdConfig& config) {
    // The launcher does not use this table, which lets other commands take the file as --config.
    if (root.contains("cluster")) read_client_config(root, Right::kActAsController);
    EtcdMemberOptions& options = config.options;
    table.require({"name", "data_directory", "member"});
    table.read_name("name", options.name);
    table.read_path("data_directory", options.data_directory);
    table.read_address("metrics_address", options.metrics_address);
    table.read_address("peer_listen_address", options.peer_listen_address);
    table.read_address("client_listen_address", options.client_listen_address);
    options.tls = read_tls_files(table);
    for (ConfigTable& entry : table.get_tables("member")) {
      EtcdMember& member = options.members.emplace_back();
      entry.require({"name", "peer_address", "client_address"});
      entry.read_name("name", member.name);
      entry.read_address("peer_address", member.peer_address);
      entry.read_address("client_address", member.client_address);
    }
    if (std::ranges::count(options.members, options.name, &EtcdMember::name) != 1) {
      table.reject("name", fmt::format("'{}' must name exactly one [[etcd.member]]", options.name));
    }
  };
  return load_config<EtcdConfig>(path, "etcd", read_keys);
}

Result<std::vector<ServerOptions>> prepare_server_loops(const ServerConfig& config) {
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  for (uint32_t index = kMaxLoopCount - 1; index >= config.loop_count; --index) {
    if (!std::filesystem::exists(get_store_path(config, index))) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "loops = {} would leave {} unused: set loops to at least {}, or drain server "
                      "{} and empty its data directory",
                      config.loop_count, get_store_path(config, index).string(), index + 1,
                      config.name);
  }
  const Result<uint64_t> capacity_bytes = select_capacity(config);
  RETURN_IF_ERROR(capacity_bytes);
  const HostAndPort address = split_address(config.address);

  std::vector<ServerOptions> loops;
  for (uint32_t index = 0; index < config.loop_count; ++index) {
    const uint32_t port = address.port + index * kPortsPerLoop;
    loops.push_back({.name = config.name,
                     .loop_index = index,
                     .loop_count = config.loop_count,
                     .zone = config.zone,
                     .rack = config.rack,
                     .physical_host = config.physical_host,
                     .address = join_address(address.host, port),
                     .listen_address = join_address(config.listen_host, port),
                     .fill_address = join_address(address.host, port + 1),
                     .fill_listen_address = join_address(config.listen_host, port + 1),
                     .controller_addresses = config.cluster.cells.at(config.cell),
                     .credential = config.cluster.credential,
                     .store_path = get_store_path(config, index),
                     .mount_point = find_mount_point(config.data_directory),
                     .capacity_bytes = *capacity_bytes / config.loop_count / kMiB * kMiB,
                     .cache_bytes = config.cache_bytes});
  }
  return loops;
}

}  // namespace buddy
