#pragma once

// The state that the modelled servers share, and their side of reconfiguration. One member at a
// time proposes, following the rules of replication/replica.cpp. The protocol's safety is the other
// simulator's subject; this model reproduces its messages to the controller and its timing.

#include <deque>
#include <memory>
#include <set>

#include "fleet/latency_mixture.h"
#include "fleet/model_volume.h"
#include "simulator/simulated_world.h"

namespace buddy::fleet {

class ModelServer;

struct FleetCounters {
  double replay_bytes = 0;
  double full_copy_bytes = 0;
  double changed_bytes = 0;
  uint64_t control_request_count = 0;
  uint64_t reconfiguration_count = 0;
  uint64_t false_suspicion_count = 0;
  uint64_t stalled_volume_count = 0;
  uint64_t exposed_volume_count = 0;
  // Since the last second and the last window, respectively.
  std::vector<double> link_bytes;
  std::array<LatencyMixture, 2> latencies;
};

class FleetModel {
 public:
  FleetModel(SimulatedWorld& world, const FleetScenario& scenario);
  ~FleetModel();

  SimulatedWorld& get_world() { return world_; }
  const FleetScenario& get_scenario() const { return scenario_; }
  LoadModel& get_load() { return load_; }
  FleetCounters& get_counters() { return counters_; }
  std::vector<std::unique_ptr<ModelServer>>& get_servers() { return servers_; }
  ModelServer& get_server(DiskId disk) { return *servers_[get_server_index(disk)]; }
  std::deque<ModelVolume>& get_volumes() { return volumes_; }
  // The volumes of a cell are consecutive, and have the numbers from 1.
  ModelVolume& get_volume(uint64_t id) {
    return volumes_.at(first_volume_indexes_[to_integer(get_cell(VolumeId{id}))] +
                       get_volume_number(VolumeId{id}) - 1);
  }

  // Whether packets pass between the two servers, and whether `observer`'s failure detector says
  // so.
  bool is_connected(DiskId first, DiskId second);
  bool is_reported_reachable(DiskId observer, DiskId peer);
  void set_servers_up(const std::vector<DiskId>& disks, bool is_up);

  void handle_view(DiskId receiver, const proto::VolumeView& view);
  void handle_grant(DiskId receiver, const proto::Grant& grant);
  void handle_refusal(const proto::Refusal& refusal);
  void handle_directive(DiskId receiver, const proto::Directive& directive);
  void handle_release(DiskId receiver, const proto::Release& release);
  ModelCopy& add_copy(ModelVolume& volume, DiskId disk);
  // Brings the volume's service, measurements and proposal up to date.
  void update_volume(ModelVolume& volume);

  // Call once a second: bursts, load, latency, feedback and false suspicions.
  void advance_second();
  // Counts the writes that have been waiting for a stalled volume as latency.
  void count_stall_latency(ModelVolume& volume);

 private:
  using ServerPair = std::pair<DiskId, DiskId>;

  void set_load(ModelVolume& volume, PairLoad* load);
  void set_write_rate(ModelVolume& volume, double writes_per_second);
  void update_service(ModelVolume& volume);
  void update_volumes_of(DiskId disk);
  void handle_member_change(ModelVolume& volume, DiskId disk, bool is_up);
  // The member that reports, or no disk.
  std::pair<DiskId, PairReport> choose_report(const ModelVolume& volume);
  void send_report_if_due(ModelVolume& volume);
  void send_commit_if_due(ModelVolume& volume, ModelProposal& proposal);
  Duration draw_request_delay(const ModelVolume& volume);
  void abandon_grant(DiskId proposer, uint64_t volume, uint64_t epoch);
  void finish_prepare(ModelVolume& volume, uint64_t epoch, DiskId candidate);
  void start_bursts();
  void silence_link(const PairLoad& pair);

  SimulatedWorld& world_;
  const FleetScenario& scenario_;
  LoadModel load_;
  FleetCounters counters_;
  std::deque<ModelVolume> volumes_;
  std::vector<size_t> first_volume_indexes_;  // By cell, and then the end.
  std::vector<std::unique_ptr<ModelServer>> servers_;
  // Links whose heartbeats are stuck in a congested network.
  std::set<ServerPair> silent_links_;
};

}  // namespace buddy::fleet
