#include <fcntl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "daemon/background_process.h"
#include "daemon/daemon_loop.h"
#include "daemon/daemons.h"
#include "daemon/gateway_replacement.h"
#include "daemon/gateway_upgrade.h"
#include "frontend/vhost_user/socket_file.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"
#include "runtime/process_identity.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

// They name volumes and attachments, and need no key.
bool may_serve_guest_metrics(const GatewayConfig& config) {
  if (config.are_guest_metrics_public) return true;
  const Resolution addresses = resolve_address(config.metrics_address);
  return addresses && std::ranges::all_of(*addresses, is_local_address);
}

// Lets the group reach the sockets, and nobody else list them. A directory that has another owner
// or other files, such as /run, is not the gateway's to change.
Result<> share_socket_directory(const std::filesystem::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) return make_file_error("inspect", directory);
  if (status.st_uid != geteuid() || (status.st_mode & S_ISVTX) != 0) return {};
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.is_socket()) return {};
  }
  if (chmod(directory.c_str(), (status.st_mode & ~(S_IRGRP | S_IROTH)) | S_IXGRP) == 0) return {};
  return make_file_error("change the mode of", directory);
}

// Creates the directory of each Unix socket. A path that is too long for sockaddr_un is rewritten
// to start from a descriptor of that directory, which must stay open.
Result<std::vector<FileDescriptor>> prepare_socket_paths(std::vector<std::string>& addresses,
                                                         bool has_group_access) {
  std::vector<FileDescriptor> directories;
  for (std::string& address : addresses) {
    const std::filesystem::path path = get_unix_path(address).value_or("");
    if (path.empty()) continue;
    RETURN_IF_ERROR(create_private_directory(path.parent_path()));
    if (has_group_access) RETURN_IF_ERROR(share_socket_directory(absolute(path).parent_path()));
    if (path.native().size() < sizeof(sockaddr_un::sun_path)) continue;
    const FileDescriptor& directory =
        directories.emplace_back(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
    if (!directory.is_open()) return make_file_error("open", path.parent_path());
    address = fmt::format("unix:/proc/self/fd/{}/{}", directory.get(), path.filename().string());
  }
  return directories;
}

}  // namespace

Result<> run_gateway(const GatewayConfig& config, bool is_replacement) {
  GatewayOptions options = config.options;
  options.client.description =
      fmt::format("gateway {}, {}", options.client.gateway_name, describe_own_process());
  auto socket_directories =
      prepare_socket_paths(options.listen_addresses, options.has_group_access);
  RETURN_IF_ERROR(socket_directories);
  RETURN_IF_ERROR(create_private_directory(options.state_directory));
  std::vector<std::string> replacement_address{get_replacement_address(options)};
  auto state_directory = prepare_socket_paths(replacement_address, false);
  RETURN_IF_ERROR(state_directory);
  // The second half is for the loops' links to servers.
  auto loop = create_daemon_loop(config, 2 * options.max_connection_count);
  RETURN_IF_ERROR(loop);
  std::optional<Predecessor> predecessor;
  if (is_replacement) {
    std::vector<std::string> addresses = options.listen_addresses;
    addresses.push_back(config.metrics_address);
    auto relieved = relieve_predecessor(**loop, options.client, replacement_address[0], addresses);
    RETURN_IF_ERROR(relieved);
    predecessor = std::move(*relieved);
  } else {
    const Result<bool> should_start = convert_session_files(**loop, config);
    RETURN_IF_ERROR(should_start);
    if (!*should_start) return {};
  }
  GatewayReplacement replacement(**loop);
  GatewayLoops gateway(**loop, options);
  const auto shut_down = [&] {
    replacement.stop_listening();
    gateway.shut_down([&] { (*loop)->stop(); });
  };
  RETURN_IF_ERROR(
      replacement.start(gateway, replacement_address[0], std::move(predecessor), shut_down));
  for (const std::string& address : options.listen_addresses) {
    const auto path = get_unix_path(address);
    if (path && chmod(path->c_str(), vhost_user::get_socket_mode(options.has_group_access)) != 0) {
      return make_file_error("change the mode of", *path);
    }
  }
  MetricPaths metrics{{"/metrics", std::bind_front(&GatewayLoops::collect_metrics, &gateway)}};
  if (may_serve_guest_metrics(config))
    metrics["/metrics/guests"] = std::bind_front(&GatewayLoops::collect_guest_metrics, &gateway);
  return run_daemon_loop(**loop, config, metrics, shut_down, [&] {
    // systemd must know the new main process before the old one exits.
    if (is_replacement) notify_main_process();
    replacement.confirm_start();
    return true;
  });
}

}  // namespace buddy
