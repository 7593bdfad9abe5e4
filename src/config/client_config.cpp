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

CellAddresses read_cells(ConfigTable& table) {
  CellAddresses cells;
  std::map<std::string, CellId> owners;
  const auto read_controllers = [&](ConfigTable& entry, CellId cell) {
    entry.require({"controllers"});
    entry.read_addresses("controllers", cells[cell]);
    for (const std::string& address : cells[cell]) {
      if (const CellId owner = owners.emplace(address, cell).first->second; owner != cell)
        entry.reject("controllers", fmt::format("cell {} has {} too", owner, address));
    }
  };
  read_controllers(table, kRootCell);
  for (ConfigTable& entry : table.get_tables("cell")) {
    entry.require({"number"});
    const CellId cell = read_cell(entry, "number");
    if (cells.contains(cell)) {
      entry.reject("number", fmt::format("cell {} is listed twice; cluster.controllers describes "
                                         "cell 0",
                                         cell));
    }
    bool is_removed = false;
    entry.read("removed", is_removed);
    cells.try_emplace(cell);
    if (!is_removed) read_controllers(entry, cell);
  }
  return cells;
}

CellId read_cell(ConfigTable& table, const std::string& key) {
  uint32_t number = 0;
  table.read_count(key, number, 0, kMaxCellCount - 1);
  return static_cast<CellId>(number);
}

ClientConfig read_client_config(ConfigTable& root, std::optional<Right> required_right) {
  ClientConfig config;
  ConfigTable table = root.get_table("cluster");
  table.require({"controllers", "key_file"});
  config.cells = read_cells(table);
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
  return load_client_config(path).map([&](const ClientConfig& config) {
    ClientOptions options{.description = describe_own_process()};
    apply_client_config(config, path, options);
    return options;
  });
}

void apply_client_config(const ClientConfig& config, const std::filesystem::path& path,
                         ClientOptions& options) {
  options.controller_addresses = config.cells.at(kRootCell);
  options.cells = config.cells;
  options.reload_cells = [path = std::filesystem::absolute(path)] {
    return load_client_config(path).map([](const ClientConfig& current) { return current.cells; });
  };
  options.credential = config.credential;
  options.zone = config.zone;
}

}  // namespace buddy
