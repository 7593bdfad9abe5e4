#include "cli/cluster/local_topology.h"

#include <sys/socket.h>

#include <algorithm>
#include <random>

#include "daemon/daemon_config.h"
#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr uint32_t kZoneCount = 3;
// Linux assigns the ports from 32768 to outgoing connections.
constexpr uint32_t kFirstPort = 10000;
constexpr uint32_t kEndPort = 32768;
constexpr uint32_t kMaxAddressComponent = 250;

std::string generate_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution<uint32_t> component(1, kMaxAddressComponent);
  return fmt::format("127.{}.{}.{}", component(random), component(random), component(random));
}

// Another program may listen on the port at the wildcard address.
bool is_port_free(const std::string& host, uint32_t port) {
  const Resolution addresses = resolve_address(join_address(host, port));
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return addresses && bind(probe.get(), addresses->front().get(), addresses->front().size) == 0;
}

class EntryWriter {
 public:
  // An empty `loopback_host` selects network namespaces.
  EntryWriter(std::string loopback_host, uint32_t next_port)
      : loopback_host_(std::move(loopback_host)), next_port_(next_port) {}

  Result<> add_controller(uint32_t zone_number) {
    begin_entry(Role::kController, fmt::format("10.{}.0.1", zone_number));
    text_ += fmt::format("zone = \"zone-{}\"\n", zone_number);
    RETURN_IF_ERROR(add_port("port", {.role = Role::kController}));
    return add_port("etcd.port", {.role = Role::kEtcd});
  }

  Result<> add_gateway() {
    begin_entry(Role::kGateway, "10.0.0.2");
    text_ += "name = \"gateway-1\"\n";
    return add_port("port", {.role = Role::kGateway});
  }

  Result<> add_server(uint32_t index, uint32_t servers_per_rack, uint32_t loop_count) {
    const uint32_t zone_number = index % kZoneCount + 1;
    const uint32_t rack_number = index / kZoneCount / servers_per_rack + 1;
    const uint32_t host_number = index / kZoneCount % servers_per_rack + 1;
    if (loopback_host_.empty() && std::max(rack_number, host_number) > kMaxAddressComponent) {
      return make_error(ErrorCode::kOutOfRange,
                        "--servers-per-rack {0}: network namespaces allow {1} racks per zone and "
                        "{1} servers per rack",
                        servers_per_rack, kMaxAddressComponent);
    }
    begin_entry(Role::kServer, fmt::format("10.{}.{}.{}", zone_number, rack_number, host_number));
    text_ += fmt::format("name = \"server-{0}\"\nzone = \"zone-{1}\"\nrack = \"rack-{1}-{2}\"\n",
                         index + 1, zone_number, rack_number);
    return add_port("port", {.role = Role::kServer, .loop_count = loop_count});
  }

  const std::string& get_text() const { return text_; }

 private:
  void begin_entry(Role role, const std::string& namespace_host) {
    text_ += fmt::format("\n[[{}]]\nhost = \"{}\"\n", get_role_name(role),
                         loopback_host_.empty() ? namespace_host : loopback_host_);
  }

  Result<> add_port(std::string_view key, const ProcessSpecification& process) {
    if (loopback_host_.empty()) return {};
    for (uint32_t free_count = 0; free_count < process.get_port_count(); ++next_port_) {
      if (next_port_ >= kEndPort) {
        return make_error(ErrorCode::kNoSpace, "too few free ports from {} to {} on {}", kFirstPort,
                          kEndPort - 1, loopback_host_);
      }
      free_count = is_port_free(loopback_host_, next_port_) ? free_count + 1 : 0;
    }
    text_ += fmt::format("{} = {}\n", key, next_port_ - process.get_port_count());
    return {};
  }

  std::string loopback_host_;
  uint32_t next_port_;
  std::string text_;
};

std::string convert_to_literal(const std::string& value) {
  const bool is_integer =
      !value.empty() && value.find_first_not_of("0123456789") == std::string::npos;
  const bool is_literal =
      is_integer || value == "true" || value == "false" || value.starts_with('[');
  return is_literal ? value : quote_toml(value);
}

// Returns dotted top-level keys with their values in TOML syntax.
Result<std::map<std::string, std::string>> collect_defaults(const LocalTopologyOptions& options) {
  std::map<std::string, std::string> literals = {
      {"defaults.data_directory", R"("../../data/{name}")"},
      {"defaults.metrics_host", R"("{host}")"},
      {"defaults.dashboard_host", R"("{host}")"},
      {"defaults.gateway.listen", R"(["unix:../../nbd.sock"])"},
      // Stores are sparse, so this lets large thin volumes fit on a small disk.
      {"defaults.server.capacity", R"("8T")"}};
  if (!options.network_namespace_directory.empty()) {
    literals["network_namespace_directory"] =
        quote_toml(std::filesystem::absolute(options.network_namespace_directory));
  }
  for (const std::string& assignment : options.assignments) {
    const size_t separator = assignment.find('=');
    const std::string key = assignment.substr(0, separator);
    if (separator == std::string::npos || key.find('.') == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--set '{}': expected ROLE.KEY=VALUE or settings.KEY=VALUE", assignment);
    }
    literals[key.starts_with("settings.") ? key : "defaults." + key] =
        convert_to_literal(assignment.substr(separator + 1));
  }
  return literals;
}

}  // namespace

Result<std::string> format_local_topology(const LocalTopologyOptions& options) {
  const auto literals = collect_defaults(options);
  if (!literals) return tl::unexpected(literals.error());
  std::string text =
      "# `buddy cluster up` and `start` apply this file to the processes they start.\n";
  for (const auto& [key, literal] : *literals) text += fmt::format("{} = {}\n", key, literal);

  // load_topology reports an invalid value.
  const auto loops = literals->find("defaults.server.loops");
  const auto loop_count = static_cast<uint32_t>(std::clamp<long>(
      loops != literals->end() ? std::strtol(loops->second.c_str(), nullptr, 10) : 1, 1,
      kMaxLoopCount));

  EntryWriter writer(options.network_namespace_directory.empty() ? generate_loopback_host() : "",
                     kFirstPort);
  for (uint32_t zone_number = 1; zone_number <= kZoneCount; ++zone_number) {
    RETURN_IF_ERROR(writer.add_controller(zone_number));
  }
  RETURN_IF_ERROR(writer.add_gateway());
  for (uint32_t index = 0; index < options.server_count.value_or(kDefaultLocalServerCount);
       ++index) {
    RETURN_IF_ERROR(writer.add_server(index, options.servers_per_rack, loop_count));
  }
  return text + writer.get_text();
}

Result<std::string> format_added_servers(const Topology& topology,
                                         const LocalTopologyOptions& options) {
  const auto servers = topology.get_processes(Role::kServer);
  const size_t server_count = options.server_count.value_or(servers.size());
  if (server_count < servers.size()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "--servers {}: the cluster has {} servers, and `cluster up` only adds servers",
        server_count, servers.size());
  }
  uint32_t last_port = 0;
  for (const auto& process : topology.processes)
    last_port = std::max(last_port, process.get_last_port());
  EntryWriter writer(topology.network_namespace_directory.empty() ? servers.back()->host : "",
                     last_port + 1);
  for (uint32_t index = servers.size(); index < server_count; ++index) {
    RETURN_IF_ERROR(writer.add_server(index, options.servers_per_rack, servers.back()->loop_count));
  }
  return writer.get_text();
}

}  // namespace buddy
