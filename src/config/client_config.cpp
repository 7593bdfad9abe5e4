#include "config/client_config.h"

#include "rpc/key_file.h"
#include "runtime/process_identity.h"

namespace buddy {
namespace {

Result<ClientConfig> load_cluster_table(const std::filesystem::path& path,
                                        std::optional<Right> required_right) {
  auto root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  ClientConfig config = read_client_config(*root, required_right);
  root->ignore({"server", "controller", "gateway", "etcd", "settings"});
  RETURN_IF_ERROR(root->finish());
  return config;
}

}  // namespace

ClientConfig read_client_config(ConfigTable& root, std::optional<Right> required_right) {
  ClientConfig config;
  ConfigTable table = root.get_table("cluster");
  table.require({"controllers", "key_file"});
  table.read_addresses("controllers", config.controller_addresses);
  table.read_name("zone", config.zone);
  table.read_path("key_file", config.key_path);

  if (auto credential = open_credential(config.key_path, required_right)) {
    config.credential = std::move(*credential);
  } else {
    table.reject("key_file", credential.error().message);
  }
  return config;
}

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  return load_cluster_table(path, std::nullopt);
}

Result<ClientConfig> load_admin_config(const std::filesystem::path& path) {
  return load_cluster_table(path, Right::kInspect);
}

Result<ClientOptions> load_client_options(const std::filesystem::path& path) {
  return load_client_config(path).map([](const ClientConfig& config) {
    return ClientOptions{.controller_addresses = config.controller_addresses,
                         .credential = config.credential,
                         .zone = config.zone,
                         .description = describe_own_process()};
  });
}

}  // namespace buddy
