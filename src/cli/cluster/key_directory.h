#pragma once

// Where key files are. A key directory holds cluster.key, ROLE/NAME.key for each process, and
// keys/NAME.key for keys whose own file is on another machine. It is config/ in a local cluster,
// and credentials/ in the output of `buddy init`, whose hosts/ has copies of the processes' keys.

#include <filesystem>
#include <vector>

#include "cli/cluster/topology.h"
#include "rpc/key.h"

namespace buddy {

inline constexpr const char* kClusterKeyFile = "cluster.key";
inline constexpr const char* kClientKeyFile = "client.key";
inline constexpr const char* kCredentialsDirectory = "credentials";
inline constexpr const char* kHostsDirectory = "hosts";
inline constexpr const char* kRenewedKeyDirectory = "keys";

// Relative to a key directory and to a host's directory. An etcd member has no key of its own, so
// this is that of a controller on its host.
std::filesystem::path get_key_path(const Topology& topology, const ProcessSpecification& process);

// Creates the process's key in `directory` unless it exists. A new gateway's key has self-attach if
// `may_self_attach` is set. An API gets a certificate instead, because it uses its callers' keys.
Result<> issue_process_key(const Topology& topology, const ProcessSpecification& process,
                           const std::filesystem::path& directory, bool may_self_attach);

// The key files in `directory` and its hosts. Other files, such as backups of keys, are not listed.
std::vector<std::filesystem::path> list_key_files(const std::filesystem::path& directory);

}  // namespace buddy
