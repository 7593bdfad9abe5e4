#pragma once

// A cluster whose processes all run on this machine. Its directory holds:
//
//   topology.toml   what runs; the other configuration files are generated from it
//   cluster.toml    for administrative commands and clients
//   nbd.sock        the gateway's socket
//   api.json        the address of the HTTPS API, and a token
//   config/         keys and one file per process
//   data/NAME/      a process's state, which may be emptied or deleted while it is stopped
//   logs/, run/     output and lock files

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/local_topology.h"
#include "cli/cluster/topology.h"
#include "common/units.h"

namespace buddy {

class LocalCluster {
 public:
  using ProcessList = std::vector<const ProcessSpecification*>;

  static Result<LocalCluster> open(const std::filesystem::path& directory);
  // Creates the cluster's files if they are absent, or adds servers and cells as `options` say.
  static Result<LocalCluster> open_or_create(const std::filesystem::path& directory,
                                             const LocalTopologyOptions& options);

  const Topology& get_topology() const { return topology_; }
  ProcessList get_all_processes() const;
  Result<ProcessList> find_processes(const std::vector<std::string>& names) const;
  std::optional<pid_t> get_pid(const ProcessSpecification& process) const;

  std::filesystem::path get_client_config_path() const { return directory_ / "cluster.toml"; }
  std::filesystem::path get_config_directory() const { return directory_ / "config"; }
  std::filesystem::path get_socket_path() const { return directory_ / "nbd.sock"; }
  std::filesystem::path get_log_directory() const { return directory_ / "logs"; }
  std::filesystem::path get_data_directory(const ProcessSpecification& process) const;
  std::filesystem::path get_log_path(const ProcessSpecification& process) const;

  // Makes later starts use `executable` instead of this one. Fails unless the leader accepts it.
  Result<> select_executable(const std::filesystem::path& executable);
  // Starts those that are not running, with `extra_arguments`, and returns them.
  Result<ProcessList> start(const ProcessList& processes,
                            const std::vector<std::string>& extra_arguments = {}) const;
  // Starts a new process of a running gateway, and waits for up to `timeout` until that has taken
  // over every connection.
  Result<> replace_gateway(const ProcessSpecification& gateway, Duration timeout) const;
  // Sends SIGTERM, then SIGKILL after `timeout`. Resumes paused processes for that.
  Result<> stop(const ProcessList& processes, Duration timeout) const;
  // Stops everything in an order that causes no failover and no re-copy.
  Result<> stop_all() const;
  // Returns whether all have exited within `timeout`.
  bool wait_for_exit(const ProcessList& processes, Duration timeout) const;

  // Fails with the end of the log of a process that has exited.
  Result<> check_running(const ProcessList& processes) const;

 private:
  LocalCluster(std::filesystem::path directory, Topology topology)
      : directory_(std::move(directory)), topology_(std::move(topology)) {}

  // A running process holds one of them. The two processes of a gateway's replacement hold both.
  std::array<std::filesystem::path, 2> get_lock_paths(const ProcessSpecification& process) const;
  size_t count_held_locks(const ProcessSpecification& process) const;
  Result<> write_shared_files() const;
  Result<> launch(const ProcessList& processes,
                  const std::vector<std::string>& extra_arguments) const;
  void send_signal(const ProcessList& processes, int signal_number) const;

  std::filesystem::path directory_;
  Topology topology_;
  std::filesystem::path executable_ = std::filesystem::read_symlink("/proc/self/exe");
};

}  // namespace buddy
