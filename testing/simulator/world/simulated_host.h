#pragma once

#include <map>
#include <string>

#include "common/identifiers.h"
#include "runtime/runtime.h"
#include "simulator/world/event_queue.h"
#include "simulator/world/simulated_disk.h"
#include "simulator/world/simulated_network.h"

namespace buddy {

// One machine, and the Runtime of the process on it. Other hosts reach it at "name:port".
//
// To kill the process, destroy its objects: peers see their streams close, and completed writes
// stay in the disk's cache. For a power loss, call lose_power(), destroy them, then
// restore_power().
class SimulatedHost final : public Runtime {
 public:
  SimulatedHost(EventQueue& queue, SimulatedNetwork& network, std::string name);

  const std::string& get_name() const { return name_; }
  size_t get_index() const { return index_; }
  // The name of a host of another cell than the root begins with "cell-N-".
  CellId get_cell() const { return cell_; }
  SimulatedDisk& get_disk() { return disk_; }
  EventQueue::Group& get_event_group() { return group_; }

  // Like SIGSTOP and SIGCONT: the clock, the kernel and the disk keep running.
  void pause() { queue_.pause_group(group_); }
  // Like the pause of a virtual machine: the clock stops too, until resume().
  void freeze();
  void resume();
  bool is_paused() const { return group_.is_paused(); }

  // Tears unsynced writes. Peers notice nothing until they send to the restored host.
  void lose_power();
  void restore_power() { is_powered_ = true; }
  bool is_powered() const { return is_powered_; }

  // From now on the clock gains `parts_per_million` on true time, or loses if it is negative.
  void set_clock_drift(int64_t parts_per_million);
  // As a reboot does. No process may be running.
  void set_clock_back(Duration duration) { reference_clock_ -= duration; }

  // What peers learn about the connections that this host opens from now on.
  void set_identity(Result<PeerIdentity> identity) { identity_ = std::move(identity); }
  const Result<PeerIdentity>& get_identity() const { return identity_; }
  // What this host observes of a process. The default is kUnknown.
  void set_process_state(const ProcessId& process, ProcessState state);
  const SimulatedNetwork& get_network() const { return network_; }

  // Installs another release. No process may be running.
  void set_versions(VersionRange versions) { versions_ = versions; }

  VersionRange get_versions() const override { return versions_; }
  MonotonicTime get_time() override;
  WallTime get_wall_time() override { return WallTime(queue_.get_time()); }
  Duration get_busy_time() override { return group_.get_busy_time(); }
  uint64_t generate_random() override { return queue_.get_random().generate(); }
  void generate_secret(std::span<std::byte> destination) override;
  std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;
  ProcessState get_process_state(const ProcessId& process) override;
  std::unique_ptr<ProcessWatch> watch_process(const ProcessId& process,
                                              const std::function<void()>& on_exit) override;
  Result<std::unique_ptr<File>> open_file(const std::string& path) override;
  Result<> rename_file(const std::string& old_path, const std::string& new_path) override;

 private:
  static CellId parse_cell(const std::string& name);

  class HostTimer;

  void update_clock_reference();

  EventQueue& queue_;
  SimulatedNetwork& network_;
  std::string name_;
  const CellId cell_ = parse_cell(name_);
  Result<PeerIdentity> identity_ = PeerIdentity{.description = name_};
  std::map<ProcessId, ProcessState> process_states_;
  std::multimap<ProcessId, std::weak_ptr<Timer>> exit_timers_;
  size_t index_;
  EventQueue::Group group_;
  SimulatedDisk disk_;
  bool is_powered_ = true;
  VersionRange versions_ = kReleaseVersions;

  // The clock read `reference_clock_` at the true time `reference_time_`.
  MonotonicTime reference_clock_;
  Duration reference_time_;
  int64_t drift_parts_per_million_ = 0;
  bool is_clock_frozen_ = false;
};

}  // namespace buddy
