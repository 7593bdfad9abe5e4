#pragma once

// Runs the production controllers, and the production pacing code, against thousands
// of modelled servers. Control messages are real; block data and guest requests are modelled as
// flows over shared disks, rack uplinks and zone links. docs/fleet-simulator.md has the model.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "rpc/admin.pb.h"
#include "rpc/timing.h"

namespace buddy::fleet {

enum class EventAction {
  kCut,       // Partitions the selected servers from everything.
  kPowerOff,  // Also restarts their processes when the event ends.
  kRemove,    // Powers them off permanently, and declares them lost.
  kDrain,
  kAddServers,  // Adds `server_count` empty servers.
  kKillLeader,
  kChangeSettings,
};

struct FleetEvent {
  Duration start_time{};
  EventAction action = EventAction::kCut;
  // Absent for a permanent fault.
  std::optional<Duration> duration;
  uint32_t repeat_count = 1;
  Duration repeat_interval{};

  // The union of these is selected. A zone includes its controllers; zone 0 has the first leaders.
  std::optional<uint32_t> zone_index;
  uint32_t rack_count = 0;    // Chosen at random.
  uint32_t server_count = 0;  // Chosen at random.
  // Restricts that selection, and kKillLeader, to one cell.
  std::optional<uint32_t> cell_index;

  proto::ClusterSettings settings;
};

struct FleetScenario {
  uint64_t seed = 1;
  // Event times and the run time count from when all volumes have been created.
  Duration run_time = 2min;
  std::vector<FleetEvent> events;
  proto::ClusterSettings settings;

  uint32_t server_count = 2000;
  uint32_t zone_count = 3;
  uint32_t servers_per_rack = 20;
  uint32_t cell_count = 1;
  // Of each cell. With 3 there is one in each zone. With 1 it is outside every cut, and runs are
  // faster.
  uint32_t controller_count = 3;
  // The cores that the controllers of one zone share. With 0, each has its own.
  uint32_t control_host_core_count = 0;
  // From the loss of a log's leading member until the log answers again.
  Duration min_log_election_time = 100ms;
  Duration max_log_election_time = 300ms;
  // They share the volumes, which serve only with a current route. With 0, routes cost nothing.
  uint32_t gateway_count = 0;
  // Of the heartbeats to the controllers, which dominate the cost of a long run. Below
  // kFailureTimeout.
  Duration heartbeat_interval = kHeartbeatInterval;
  // Pauses a controller for the processor time that it uses. Runs are then not reproducible.
  bool is_controller_time_charged = false;
  // Delays a controller for each packet that it sends or receives.
  Duration controller_packet_time{};

  uint32_t volume_count = 150'000;
  uint64_t min_volume_bytes = 50'000'000'000;
  uint64_t max_volume_bytes = 500'000'000'000;
  // Sets the servers' capacity.
  uint32_t utilization_percent = 70;
  uint32_t writes_per_second = 400'000;
  uint32_t max_volume_writes_per_second = 3000;
  // The volumes that have a request waiting throughout a stall. Another's stall begins with its
  // next write.
  uint32_t probe_percent = 100;
  // The share of each volume that its guest writes to.
  uint32_t working_set_percent = 5;

  // Physical capacities. A disk's is shared by reads and writes; a link's is per direction.
  uint64_t disk_bytes_per_second = 1 * kGiB;
  uint64_t rack_bytes_per_second = 5 * kGiB;
  uint64_t zone_bytes_per_second = 25 * kGiB;
};

// Indexes the two groups of volumes that are measured separately.
enum VolumeGroup : size_t { kUnaffected, kAffected };

// One 10 s window.
struct FleetSample {
  double end_seconds = 0;
  std::array<double, 2> p99_seconds{};
  uint64_t stalled_volume_count = 0;
  // Without two complete, reachable members.
  uint64_t exposed_volume_count = 0;
  double recopy_bytes_per_second = 0;
  // Of the busiest link, as its counters would show it.
  double budget_share = 0;
  uint64_t used_bytes = 0;
  uint64_t control_request_count = 0;
};

struct FleetReport {
  // Volumes that had a member on a failed server, and those of them that had no complete member
  // outside it. The stall figures leave out the latter.
  uint64_t affected_volume_count = 0;
  uint64_t outside_bound_volume_count = 0;
  // Of the affected volumes' longest stalls.
  double stall_p50_seconds = 0;
  double stall_p99_seconds = 0;
  double max_stall_seconds = 0;
  double max_outside_bound_stall_seconds = 0;

  // The worst windows before the first fault, and after the last heal. Without a heal, the latter
  // starts 10 s after the last fault.
  double baseline_p99_seconds = 0;
  std::array<double, 2> recovery_p99_seconds{};

  // From the last heal, or else the last fault, until no volume is exposed for the rest of the run.
  std::optional<double> heal_seconds;
  // What the bytes on the busiest link need at its budget.
  double budget_implied_seconds = 0;
  double exposed_volume_hours = 0;
  double max_budget_share = 0;

  uint64_t replay_bytes = 0;
  uint64_t full_copy_bytes = 0;
  // Distinct blocks written to affected volumes while their former member was absent.
  uint64_t changed_bytes = 0;
  // The peak growth of used space, as a share of the space that was free.
  double spare_space_share = 0;
  double max_disk_utilization = 0;
  uint64_t false_suspicion_count = 0;
  uint64_t reconfiguration_count = 0;
  // Pairs whose members share a zone, at the end.
  uint64_t same_zone_pair_count = 0;

  // The busiest controller, from the start of the run. These depend on the machine.
  double controller_cpu_seconds = 0;
  uint64_t controller_packet_count = 0;
  double controller_peak_cpu_share = 0;  // In one second.
  double controller_longest_callback_seconds = 0;
  uint64_t controller_memory_bytes = 0;  // The leader's heap, at the end.
  // Of all logs.
  uint64_t log_record_count = 0;
  double max_append_gap_seconds = 0;  // Within a term.
  uint64_t log_bytes = 0;
  uint64_t peak_log_bytes_per_second = 0;

  // From the status of all cells at the end.
  proto::VolumeCounts final_volumes;
  uint64_t final_remaining_bytes = 0;
  std::optional<double> final_estimated_heal_seconds;
  uint64_t final_leader_term = 0;  // The highest.
  uint64_t route_lookup_count = 0;
  proto::ServerList final_servers;
  std::vector<FleetSample> timeline;
};

// Scales the numbers of servers, cells, gateways, volumes and failed racks, the load, and the zone
// links' capacity and budget. Servers and racks stay as they are.
void scale_scenario(FleetScenario& scenario, uint32_t percent);

// Fails if the scenario is invalid or its volumes cannot be created.
Result<FleetReport> run_fleet_simulation(const FleetScenario& scenario);

}  // namespace buddy::fleet
