#pragma once

#include "control/placement/partner_graph.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {

// Bugs that random schedules found. journal/decisions/simulator.md explains each.
class RegressionTest : public ScenarioTest {
 protected:
  std::vector<DiskId> list_primary_partners() {
    const ClusterState& state = cluster->get_state();
    return build_partner_graph(state)[state.disks.find(cluster->get_volume(volume).primary)->index];
  }

  // A disk that has hung stays in CONDITION_SLOW_DISK for as long as it has this latency.
  static constexpr DiskConditions kSlowDisk{.minimum_latency = 220ms, .maximum_latency = 220ms};

  bool is_reported_slow(const SimulatedServer& server) {
    proto::AdminRequest request;
    request.mutable_list_servers()->set_name(server.get_name());
    return cluster->execute_request(request).value().server_list().servers(0).state() == "slow";
  }

  std::vector<const SimulatedServer*> list_spare_servers() {
    std::vector<const SimulatedServer*> spares;
    for (const SimulatedServer& server : cluster->get_servers()) {
      if (!is_member(server)) spares.push_back(&server);
    }
    return spares;
  }

  // The only spare server is old_buddy, which was replaced because its disk hung and is now slow.
  void start_cluster_with_slow_spare(ClusterOptions options = make_options()) {
    options.server_count = 3;
    start_cluster(options);
    set_disk_conditions(*old_buddy, {.is_hung = true});
    ASSERT_TRUE(cluster->write_blocks(volume, 3));
    set_disk_conditions(*old_buddy, kSlowDisk);
    cluster->run_for(2s);
    ASSERT_TRUE(is_reported_slow(*old_buddy));
  }

  // old_primary keeps its role, because old_buddy reaches no controller.
  void start_cluster_with_hung_primary() {
    start_cluster();
    isolate_from_controllers(*old_buddy);
    set_disk_conditions(*old_primary, {.is_hung = true});
    submit_write(3);
    cluster->run_for(2s);
  }

  // Restarts old_buddy with a shorter log and a disk latency that does not count as hung. Returns
  // when it has sent its own prepare, which old_primary will refuse.
  void restart_buddy_with_slow_disk(Duration latency) {
    cluster->run_for(1s);
    submit_write(3);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppend));
    old_buddy->kill();
    old_buddy->start();
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
    set_disk_conditions(*old_buddy, {.minimum_latency = latency, .maximum_latency = latency});
  }

  // Delays old_primary's packets to controllers by `final_delay` and to spare servers by 300 ms, in
  // steps so that it stays reachable.
  void delay_primary_reconfiguration(Duration final_delay = 1500ms) {
    const auto delay_primary_packets = [&](const auto& recipient, Duration delay) {
      get_network().get_link(old_primary->get_host(), recipient.get_host()).conditions = {
          .minimum_delay = delay, .maximum_delay = delay};
    };
    for (Duration delay = 500ms; delay <= final_delay; delay += 500ms) {
      for (const SimulatedController& controller : cluster->get_controllers()) {
        delay_primary_packets(controller, delay);
      }
      for (const SimulatedServer& server : cluster->get_servers()) {
        if (!is_member(server)) delay_primary_packets(server, 300ms);
      }
      cluster->run_for(2s);
    }
  }

  // Cuts the leader off from the log, and the client from the other controllers.
  void isolate_client_with_deposed_leader() {
    const SimulatedController& deposed = *cluster->find_leader();
    for (const SimulatedController& controller : cluster->get_controllers()) {
      if (&controller != &deposed) partition_processes(get_client(), controller);
    }
    cluster->get_log().set_reachable(deposed.get_host(), false);
    cluster->run_for(2s);
  }
};

}  // namespace buddy
