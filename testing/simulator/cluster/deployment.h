#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "control/state/cluster_state.h"
#include "simulator/cluster/frame_monitor.h"
#include "simulator/cluster/observations.h"
#include "simulator/cluster/simulated_administrator.h"
#include "simulator/cluster/simulated_client.h"
#include "simulator/cluster/simulated_process.h"

namespace buddy {

class StateMachine;

// A process with these stands for the previous release.
inline constexpr VersionRange kPreviousReleaseVersions = {.max = kReleaseVersions.min,
                                                          .min = kReleaseVersions.min};

struct ClusterOptions {
  // Server n is in zone n % zone_count, and each zone has two racks.
  uint32_t server_count = 4;
  uint32_t zone_count = 3;
  uint32_t loop_count = 1;
  uint32_t client_count = 2;
  uint64_t seed = 1;

  uint64_t capacity_bytes = 4 * kTiB;  // Of each loop.
  uint64_t cache_bytes = 64 * kMiB;
  Duration io_timeout = 8s;
  uint64_t snapshot_interval_records = 5000;
  proto::ClusterSettings settings;
  // Each gateway comes with a guest, which uses all gateways. The guests follow the native clients
  // in get_clients(), and every second one is remote.
  uint32_t gateway_count = 0;
  bool may_guests_force = false;  // See GuestOptions::may_force.
  bool has_guest_proxy = true;    // See GuestOptions::has_proxy.
  // Unless 0, server n has the physical_host n % host_count. It still fails by itself.
  uint32_t host_count = 0;
  // Of the processes. The cluster starts at the highest.
  VersionRange versions = kReleaseVersions;
  // Prints every fault, log record and message on standard output.
  bool is_verbose = false;
  // Set by SimulatedCells.
  SimulatedWorld* world = nullptr;
  CellId cell = kRootCell;
  uint32_t cell_count = 1;
};

// The configuration and every copy's coverage, on one line.
std::string describe_volume(const ClusterState& state, const Volume& volume);

// The processes of one simulated cluster or cell, and what an observer outside them can know.
class Deployment {
 public:
  static constexpr uint32_t kControllerCount = 3;

  // Starts every process, without running the world.
  explicit Deployment(ClusterOptions options);
  ~Deployment();

  const ClusterOptions& get_options() const { return options_; }
  static const Credential& get_credential();
  // Makes the name of a host, a rack or a volume unique among the cells.
  std::string add_cell_prefix(std::string_view name) const;
  const std::vector<std::string>& get_controller_addresses() const { return controller_addresses_; }
  SimulatedWorld& get_world() { return world_; }
  SimulatedNetwork& get_network() { return world_.get_network(); }
  SimulatedLog& get_log() { return log_; }
  FrameMonitor& get_frame_monitor() { return frame_monitor_; }
  Observations& get_observations() { return observations_; }

  std::deque<SimulatedController>& get_controllers() { return controllers_; }
  std::deque<SimulatedServer>& get_servers() { return servers_; }
  std::deque<SimulatedClient>& get_clients() { return clients_; }
  std::deque<SimulatedGateway>& get_gateways() { return gateways_; }
  // A client on the administrator's host, which never attaches.
  Client& get_control_client();
  // For a local guest of any gateway.
  GuestOptions make_guest_options();
  const ClientOptions& get_client_options() const { return client_options_; }
  std::vector<SimulatedProcess*> list_processes();
  SimulatedAdministrator& get_administrator() { return *administrator_; }
  // Starts it.
  SimulatedServer& add_server();
  // Empties the control log and the controllers' disks, and restarts them in restore mode.
  // `on_log_final` sees the last state of the old log. With `surviving_record_count`, the log
  // keeps that many records, as after `buddy etcd --sole-survivor`.
  void wipe_control_plane(const std::function<void()>& on_log_final = {},
                          uint64_t surviving_record_count = 0);
  // See Observations::volumes_with_forgotten_copies.
  void record_forgotten_copies(const Volume& volume);

  // The result of the whole control log, which no controller may have learned yet.
  const ClusterState& get_state() const;
  // Runs after each record that changes a volume, a disk or the settings.
  void add_state_observer(std::function<void()> observer);
  // Runs after every record.
  void add_record_observer(std::function<void()> observer);

  // `disk` is in get_state(), possibly as lost.
  SimulatedServer& get_server(DiskId disk);
  // Null if `host` runs something else.
  SimulatedServer* find_server(const SimulatedHost& host);
  // The controller that leads the latest term, or null.
  SimulatedController* find_leader();
  // Whether the control log records the latest disk of each of the server's event loops.
  bool is_registered(const SimulatedServer& server) const;
  // Exempts the server's recorded disks from the checks of content.
  void mark_disks_damaged(const SimulatedServer& server);
  // Whether any one server may lose its disks now without loss of data: every earlier loss has been
  // recorded and repaired.
  bool has_full_redundancy() const;

 private:
  void print_log_record(std::string_view event, std::string_view fields);
  void add_gateways();
  void replace_administrator(SimulatedHost& host);
  void apply_record(const std::string& record);

  ClusterOptions options_;
  std::unique_ptr<SimulatedWorld> own_world_;
  SimulatedWorld& world_;
  SimulatedLog log_;
  FrameMonitor frame_monitor_;
  Observations observations_;
  std::unique_ptr<StateMachine> state_machine_;
  std::vector<std::function<void()>> state_observers_;
  std::vector<std::function<void()>> record_observers_;
  std::vector<std::string> controller_addresses_;
  std::deque<SimulatedController> controllers_;
  std::deque<SimulatedServer> servers_;
  ClientOptions client_options_;
  std::deque<SimulatedGateway> gateways_;
  SimulatedHost* administrator_host_ = nullptr;
  std::unique_ptr<Client> control_client_;  // The destruction of a guest uses it.
  std::deque<SimulatedClient> clients_;
  std::unique_ptr<SimulatedAdministrator> administrator_;
};

}  // namespace buddy
