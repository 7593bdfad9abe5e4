#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "rpc/credentials.h"

namespace buddy {

// How to reach a cluster: the [cluster] table, which every configuration file has.
struct ClientConfig {
  std::vector<std::string> controller_addresses;
  Credential credential;
};

// Reads cluster.toml or any daemon's configuration file, and the key file that it names.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace buddy
