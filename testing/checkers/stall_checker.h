#pragma once

#include <map>
#include <set>
#include <tuple>

#include "simulator/cluster/deployment.h"

namespace buddy {

// Checks that no request waits longer than the stall bound while the bound's conditions hold and no
// further fault begins. The conditions are derived from the simulated network and the control log:
// the client reaches a complete copy; both reach the control plane; and that copy reaches a working
// server with which it may pair. Also checks that no directive can stop a serving volume.
class StallChecker {
 public:
  static constexpr Duration kStallBound = 5s;

  explicit StallChecker(Deployment& deployment);

  // The longest wait so far that counted against the bound.
  Duration get_longest_stall() const { return longest_stall_; }

 private:
  // A client's host index, a volume and a copy.
  using Path = std::tuple<size_t, VolumeId, DiskId>;

  void record_configurations();
  void record_promise(const ObservedFrame& frame);
  void check_directives(const ObservedFrame& frame);
  void poll();
  std::vector<RequestWait> list_waits();
  std::optional<RequestWait> find_wait(SimulatedClient& client, const Volume& volume);
  // Turns the wait of a guest into that of its gateway. Empty if the gateway lacks the requests.
  std::optional<RequestWait> resolve_gateway(const RequestWait& wait);
  // Whether the volume, or one that it inherits from, awaits any of `blocks`.
  bool has_awaited_blocks(const Volume& volume, const SequenceRanges& blocks);
  Duration get_stall_start_time(const RequestWait& wait, Duration conditions_start_time) const;
  Result<> check_stall(const RequestWait& wait, Duration conditions_start_time);
  bool are_conditions_met(const SimulatedProcess& client, const Volume& volume, const Copy& copy);
  bool reaches_parent(const SimulatedServer& server, const Volume& volume);
  bool reaches_control_plane(const SimulatedProcess& process);
  bool reaches_partner(const SimulatedServer& server, const Volume& volume, DiskId disk);
  bool is_restarted(DiskId disk, const Volume& volume) const;
  bool is_vouched(DiskId disk, const Volume& volume);
  // Null unless the server of `disk` has its store open.
  const CopyState* find_open_copy(DiskId disk, VolumeId volume);
  // The gateway that has the guest's requests, or null if the guest cannot deliver them.
  const SimulatedProcess* find_gateway(const SimulatedProcess& guest,
                                       const GuestConnection& connection);
  // The members' damaged blocks, while a copy that may hold them cannot answer.
  SequenceRanges find_awaited_blocks(const Volume& volume);
  bool is_usable(DiskId disk);
  // On the links from `server` to other servers.
  uint64_t count_queued_bytes(const SimulatedServer& server);
  // The round trip includes the time that `first` needs to send `load_bytes`.
  bool is_connected(const SimulatedProcess& first, const SimulatedProcess& second,
                    uint64_t load_bytes = 0);

  Deployment& deployment_;
  EventQueue::Event poll_event_;
  std::map<VolumeId, Epoch> epochs_;
  // The complete members of the last configuration that had one. No write has been acknowledged
  // since, so they are complete copies even if they have been replaced.
  std::map<VolumeId, std::set<DiskId>> complete_disks_;
  // Each epoch, with the recorded incarnations of the servers that sent or accepted its prepare.
  std::set<std::pair<Epoch, uint64_t>> promises_;
  std::set<std::pair<VolumeId, Epoch>> directed_epochs_;
  std::set<VolumeId> volumes_without_complete_member_;
  // When such a volume last regained a complete member without a reconfiguration.
  std::map<VolumeId, Duration> completion_times_;
  std::map<Path, Duration> conditions_start_times_;
  Duration longest_stall_{};
};

}  // namespace buddy
