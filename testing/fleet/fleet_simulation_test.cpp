#include "fleet/fleet_simulation.h"

#include <gtest/gtest.h>

namespace buddy::fleet {
namespace {

// 18 servers in 6 racks, with volumes that a full copy moves in about a second each.
class FleetSimulationTest : public ::testing::Test {
 protected:
  FleetSimulationTest() {
    scenario_.server_count = 18;
    scenario_.servers_per_rack = 3;
    scenario_.volume_count = 300;
    scenario_.min_volume_bytes = 50 * kMiB;
    scenario_.max_volume_bytes = 150 * kMiB;
    scenario_.utilization_percent = 50;
    scenario_.writes_per_second = 3000;
  }

  void add_event(const FleetEvent& event) { scenario_.events.push_back(event); }

  void run_for(Duration run_time) {
    scenario_.run_time = run_time;
    auto report = run_fleet_simulation(scenario_);
    ASSERT_TRUE(report) << report.error().message;
    report_ = std::move(*report);
    EXPECT_LE(report_.max_budget_share, 1.0);
  }

  void expect_healthy() const {
    EXPECT_EQ(report_.final_volumes.healthy(), scenario_.volume_count)
        << report_.final_volumes.DebugString();
    EXPECT_EQ(report_.same_zone_pair_count, 0);
    EXPECT_EQ(report_.timeline.back().recopy_bytes_per_second, 0);
    EXPECT_EQ(report_.timeline.back().control_request_count, 0);
  }

  FleetScenario scenario_;
  FleetReport report_;
};

TEST_F(FleetSimulationTest, ZoneOutageHealsByReplayWithinTheBudget) {
  scenario_.settings.set_zone_bytes_per_second(5 * kMiB);
  add_event({.start_time = 10s, .duration = 20s, .zone_index = 0});
  run_for(130s);
  expect_healthy();
  EXPECT_GT(report_.affected_volume_count, 150);
  EXPECT_LT(report_.max_stall_seconds, 2);
  EXPECT_EQ(report_.full_copy_bytes, 0);
  EXPECT_GT(report_.budget_implied_seconds, 10);
  EXPECT_LE(report_.heal_seconds.value_or(1e9), 5 + 1.25 * report_.budget_implied_seconds);
}

TEST_F(FleetSimulationTest, GatewaysGetRoutesFromANewLeaderWithoutAsking) {
  scenario_.gateway_count = 10;
  add_event({.start_time = 1s, .zone_index = 0});
  run_for(10s);
  EXPECT_EQ(report_.final_leader_term, 2);
  EXPECT_EQ(report_.route_lookup_count, 0);
  EXPECT_LT(report_.max_stall_seconds, 1.5);
}

TEST_F(FleetSimulationTest, LargeReplaysStopGrowingWhileTheyAwaitAdmission) {
  scenario_.working_set_percent = 100;
  scenario_.settings.set_server_bytes_per_second(kMiB);
  add_event({.start_time = 10s, .duration = 60s, .zone_index = 0});
  run_for(300s);
  expect_healthy();
  EXPECT_GT(report_.budget_implied_seconds, 60);
  EXPECT_LT(report_.replay_bytes, report_.changed_bytes * 11 / 10);
}

TEST_F(FleetSimulationTest, FullCopiesUseTheBudgetAcrossLeaderChanges) {
  scenario_.settings.set_zone_bytes_per_second(20 * kMiB);
  add_event({.action = EventAction::kRemove, .server_count = 1});
  add_event({.start_time = 40s,
             .action = EventAction::kKillLeader,
             .repeat_count = 2,
             .repeat_interval = 15s});
  run_for(180s);
  expect_healthy();
  // The rest of the budget is the margin for a clock that is 4% fast.
  EXPECT_GT(report_.timeline[1].budget_share, 0.95 / 1.04);
  // Nothing is sent twice.
  EXPECT_LT(report_.full_copy_bytes, report_.affected_volume_count * 115 * kMiB);
}

TEST_F(FleetSimulationTest, FullFleetKeepsItsFloorAndHealsWhenServersAreAdded) {
  scenario_.utilization_percent = 83;
  scenario_.settings.set_is_rebalance_enabled(false);
  add_event({.action = EventAction::kRemove, .rack_count = 1});
  run_for(60s);
  EXPECT_GT(report_.final_volumes.degraded(), 0);
  EXPECT_EQ(report_.final_volumes.unavailable(), 0);
  EXPECT_LT(report_.max_disk_utilization, 0.95);

  add_event({.start_time = 60s, .action = EventAction::kAddServers, .server_count = 6});
  run_for(120s);
  EXPECT_EQ(report_.final_volumes.healthy(), scenario_.volume_count);
}

TEST_F(FleetSimulationTest, RepairDrainAndRebalanceComeToRest) {
  add_event({.action = EventAction::kDrain, .server_count = 1});
  add_event({.start_time = 1s, .action = EventAction::kAddServers, .server_count = 3});
  add_event({.start_time = 2s, .action = EventAction::kRemove, .server_count = 1});
  run_for(180s);
  expect_healthy();
  for (const proto::ServerSummary& server : report_.final_servers.servers()) {
    if (server.mode() != proto::MODE_ACTIVE) {
      EXPECT_EQ(server.copy_count(), 0) << server.name();
    } else {
      EXPECT_GT(server.reserved_bytes(), server.capacity_bytes() / 3) << server.name();
      EXPECT_GT(server.primary_count(), server.copy_count() / 5) << server.name();
    }
  }
}

TEST_F(FleetSimulationTest, RepeatedOutagesOfAFullFleetLeaveNothingBehind) {
  scenario_.utilization_percent = 85;
  scenario_.settings.set_is_rebalance_enabled(false);
  add_event({.start_time = 10s,
             .duration = 5s,
             .repeat_count = 3,
             .repeat_interval = 11s,
             .zone_index = 1});
  run_for(100s);
  expect_healthy();
  EXPECT_EQ(report_.full_copy_bytes, 0);
  EXPECT_EQ(report_.timeline.back().used_bytes, report_.timeline.front().used_bytes);
}

TEST_F(FleetSimulationTest, UnbudgetedFullCopiesCauseAStorm) {
  scenario_.settings.set_recovery_policy(proto::POLICY_UNBUDGETED_FULL_COPY);
  scenario_.settings.set_server_bytes_per_second(100 * kMiB);
  scenario_.settings.set_is_latency_feedback_enabled(false);
  scenario_.zone_bytes_per_second = 200 * kMiB;
  // Evenly spread copies saturate the zone's link before any server reaches its budget.
  scenario_.settings.set_zone_bytes_per_second(50 * kMiB);
  scenario_.run_time = 30s;
  add_event({.start_time = 10s, .zone_index = 1});
  const auto report = run_fleet_simulation(scenario_);
  ASSERT_TRUE(report);
  EXPECT_GT(report->false_suspicion_count, 0);
  // A disk's capacity is 10.24 server budgets, and link counters add the headers.
  EXPECT_GT(report->max_budget_share, 1);
  EXPECT_LT(report->max_budget_share, 11);
  EXPECT_GT(report->recovery_p99_seconds[kUnaffected], 100 * report->baseline_p99_seconds);
}

// Three cells of 6 servers. The recorder adds up their traffic on each zone link.
class FleetCellsTest : public FleetSimulationTest {
 protected:
  FleetCellsTest() {
    scenario_.cell_count = 3;
    scenario_.servers_per_rack = 2;
  }
};

TEST_F(FleetCellsTest, ZoneWithEveryLeaderFailsOverAndHealsWithinTheSummedBudget) {
  scenario_.gateway_count = 10;
  scenario_.settings.set_zone_bytes_per_second(5 * kMiB);
  add_event({.start_time = 10s, .duration = 20s, .zone_index = 0});
  run_for(130s);
  expect_healthy();
  EXPECT_EQ(report_.final_leader_term, 2);
  EXPECT_GT(report_.affected_volume_count, 150);
  EXPECT_LT(report_.stall_p99_seconds, 0.75);
  EXPECT_GT(report_.budget_implied_seconds, 10);
  EXPECT_LE(report_.heal_seconds.value_or(1e9), 5 + 1.25 * report_.budget_implied_seconds);
}

TEST_F(FleetCellsTest, OneBusyCellUsesWhatTheOthersLeaveThroughTakeovers) {
  scenario_.settings.set_zone_bytes_per_second(10 * kMiB);
  add_event({.action = EventAction::kRemove, .server_count = 1, .cell_index = 1});
  add_event({.start_time = 40s, .action = EventAction::kKillLeader});
  add_event(
      {.start_time = 50s, .action = EventAction::kRemove, .server_count = 1, .cell_index = 2});
  add_event({.start_time = 60s,
             .action = EventAction::kKillLeader,
             .repeat_count = 3,
             .repeat_interval = 25s,
             .cell_index = 0});
  run_for(160s);
  EXPECT_GT(report_.timeline[3].budget_share, 0.85);
  EXPECT_GT(report_.timeline[12].budget_share, 0.85);
}

}  // namespace
}  // namespace buddy::fleet
