#pragma once

#include <map>
#include <memory>
#include <set>

#include <absl/container/btree_set.h>

#include "fleet/model_flow.h"
#include "rpc/controller_connection.h"
#include "server/batch_timer.h"
#include "server/fill_result_batcher.h"

namespace buddy::fleet {

// A storage server without storage: its control session, its reports and its fill flows.
class ModelServer final : public ControlSender {
 public:
  ModelServer(FleetModel& model, DiskId disk, proto::ServerDescription description,
              std::vector<std::string> controller_addresses);

  SimulatedHost& get_host() { return host_; }
  const proto::ServerDescription& get_description() const { return description_; }
  // Those with a copy here.
  const absl::btree_set<VolumeId>& get_volumes() const { return volumes_; }
  void add_volume(VolumeId volume);
  void erase_volume(VolumeId volume, uint64_t reported_bytes);
  uint64_t get_used_bytes() const { return used_bytes_; }
  bool is_accepted() const { return is_accepted_; }

  void start_process();
  void stop_process();
  // Until its new process has been accepted.
  bool has_restarted() const { return !is_accepted_; }
  // Overlapping faults are counted.
  void set_up(bool is_up) { fault_count_ += is_up ? -1 : 1; }
  bool is_up() const { return fault_count_ == 0; }
  // Whether its peers have noticed that it is down.
  void set_suspected(bool is_suspected) { is_suspected_ = is_suspected; }
  bool is_suspected() const { return is_suspected_; }

  Runtime& get_runtime() override { return host_; }
  proto::ServerMessage& get_control_batch() override;
  uint64_t get_control_session() const override;
  bool is_mass_failover() const override { return batch_timer_.is_mass_failover(); }
  FillResultBatcher& get_fill_results() { return fill_results_; }
  // Polls the volume for as long as this server reports on it.
  void watch_volume(VolumeId volume) { watched_volumes_.insert(volume); }
  void add_peer(DiskId peer) { peers_.insert(peer); }

  void update_flows();
  void count_sent_bytes(bool is_full_copy, double size_bytes);
  // These run once a second, in this order, each for all servers.
  void offer_fills();
  void apply_load();

 private:
  void start_session();
  void run_tick();
  void fill_heartbeat(proto::Heartbeat& heartbeat);
  void poll_volumes();
  void report_copies();
  void send_batch();
  void handle_message(const proto::ControllerMessage& message);
  void handle_rate_lease(const proto::RateLease& lease);
  ModelFlow& get_flow(DiskId target);

  FleetModel& model_;
  DiskId disk_;
  proto::ServerDescription description_;
  std::vector<std::string> controller_addresses_;
  SimulatedHost& host_;
  int fault_count_ = 0;
  bool is_suspected_ = false;
  absl::btree_set<VolumeId> volumes_;
  // Those whose copy may have grown since its last report.
  absl::btree_set<VolumeId> growing_volumes_;
  uint64_t used_bytes_ = 0;

  uint64_t incarnation_ = 0;
  bool is_accepted_ = false;
  uint64_t session_count_ = 0;
  absl::btree_set<DiskId> peers_;
  std::set<VolumeId> watched_volumes_;
  Duration next_report_time_{};
  Duration next_full_report_time_{};
  proto::ServerMessage batch_;

  std::map<DiskId, ModelFlow> flows_;
  uint64_t lease_number_ = 0;
  std::map<DiskId, uint64_t> leased_rates_;
  std::array<double, 2> unreported_bytes_{};  // Of replays and of full copies.

  FillResultBatcher fill_results_{host_, std::bind_front(&ModelServer::get_control_batch, this)};
  std::unique_ptr<Timer> tick_timer_;
  BatchTimer batch_timer_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy::fleet
