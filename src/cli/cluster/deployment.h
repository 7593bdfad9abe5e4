#pragma once

// Generates credentials and configuration files from a topology. A configuration directory holds
// tls/, and for each process ROLE/NAME.toml and ROLE/NAME.key. See also key_directory.h.

#include <filesystem>
#include <string>

#include "cli/cluster/key_directory.h"
#include "cli/cluster/topology.h"
#include "common/result.h"

namespace buddy {

inline constexpr const char* kTlsDirectory = "tls";

// Creates `directory` with cluster.key and tls/, atomically. Does nothing if it exists. A
// client.key lets programs on this machine open every volume.
Result<> create_credentials(const std::filesystem::path& directory, bool has_client_key);

std::filesystem::path get_config_path(const std::filesystem::path& config_directory,
                                      const ProcessSpecification& process);
Result<> write_process_config(const Topology& topology, const ProcessSpecification& process,
                              const std::filesystem::path& config_directory);
// Writes a file for administrative commands and clients. `key_file` is relative to `path`.
Result<> write_client_config(const Topology& topology, const std::filesystem::path& path,
                             const std::string& key_file);
// The names of the topology's servers, one per line. It is beside the administrator's cluster.toml,
// and not in the hosts' directories, where it would miss the servers that are added later.
inline constexpr const char* kInventoryFile = "servers.txt";
// Follows the name of each server that is not in the root cell.
inline constexpr std::string_view kInventoryCellPrefix = "cell=";
std::string format_inventory_cell(CellId cell);
Result<> write_inventory(const Topology& topology, const std::filesystem::path& directory);
// Lists every metrics endpoint for Prometheus's file-based discovery.
Result<> write_prometheus_targets(const Topology& topology, const std::filesystem::path& path);

// Assigns the racks of `topology` to cells. Writes credentials/ unless it exists, then replaces
// cluster.toml, servers.txt, cells.txt, prometheus_targets.json and hosts/HOST, a configuration
// directory with only the keys that the host's processes need. It deletes only files that it has
// generated. Fails without a change if check_no_process_renamed or assign_racks does.
// `may_self_attach` is as for issue_process_key.
Result<> write_deployment(Topology& topology, const std::filesystem::path& output_directory,
                          bool may_self_attach);

}  // namespace buddy
