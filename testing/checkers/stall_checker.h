#pragma once

#include <map>
#include <tuple>

#include "simulator/cluster/deployment.h"

namespace buddy {

// Checks that no request waits longer than the stall bound while the bound's conditions hold and no
// further fault begins. The conditions are derived from the simulated network and the control log:
// the client reaches a complete member; both reach the control plane; and that member reaches a
// healthy server, which must be its partner if it has restarted since it promised the current
// epoch.
class StallChecker {
 public:
  static constexpr Duration kStallBound = 5s;

  explicit StallChecker(Deployment& deployment);

  // The longest wait so far that counted against the bound.
  Duration get_longest_stall() const { return longest_stall_; }

 private:
  // A client's host index, a volume and a member.
  using Path = std::tuple<size_t, VolumeId, DiskId>;

  void record_configurations();
  void record_promise(const ObservedFrame& frame);
  void poll();
  Result<> check_stall(const SimulatedClient& client, const Volume& volume,
                       Duration conditions_start_time);
  bool are_conditions_met(const SimulatedClient& client, const Volume& volume, DiskId member);
  bool reaches_control_plane(const SimulatedProcess& process);
  bool reaches_partner(const SimulatedServer& server, const Volume& volume, DiskId member);
  bool is_usable(DiskId disk);
  bool is_connected(const SimulatedProcess& first, const SimulatedProcess& second);

  Deployment& deployment_;
  EventQueue::Event poll_event_;
  std::map<VolumeId, Epoch> epochs_;
  // When a server, by host index, last sent or accepted the prepare of an epoch.
  std::map<std::pair<size_t, Epoch>, Duration> promise_times_;
  std::map<Path, Duration> conditions_start_times_;
  Duration longest_stall_{};
};

}  // namespace buddy
