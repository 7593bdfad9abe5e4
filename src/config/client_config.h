#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/client.h"
#include "common/result.h"
#include "config/config_table.h"
#include "rpc/credentials.h"
#include "rpc/rights.h"

namespace buddy {

// How to reach a cluster: the [cluster] table, which is optional only for etcd.
struct ClientConfig {
  CellAddresses cells;  // It includes kRootCell.
  std::string key_path;
  Credential credential;
  std::string zone;  // Where a client runs. Optional.
};

// Returns kRootCell if the key is absent.
CellId read_cell(ConfigTable& table, const std::string& key);

// `table` is [cluster].
CellAddresses read_cells(ConfigTable& table);

// Also loads the key file, which must grant `required_right`.
ClientConfig read_client_config(ConfigTable& root, std::optional<Right> required_right);

// These read cluster.toml or a daemon's configuration file.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);
// Fails for a key that may send no administrative request.
Result<ClientConfig> load_admin_config(const std::filesystem::path& path);
Result<ClientOptions> load_client_options(const std::filesystem::path& path);

// Sets what `config`, which was read from `path`, says about the cells, the key and the zone.
void apply_client_config(const ClientConfig& config, const std::filesystem::path& path,
                         ClientOptions& options);

}  // namespace buddy
