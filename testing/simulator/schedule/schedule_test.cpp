#include "simulator/schedule/schedule.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace buddy {
namespace {

constexpr uint64_t kQuickScheduleCount = 40;

TEST(ScheduleTest, QuickSetPasses) {
  for (uint64_t seed = 1; seed <= kQuickScheduleCount; ++seed) {
    const Result<> verdict = run_schedule(seed).verdict;
    EXPECT_TRUE(verdict) << verdict.error().message << "\nreproduce with: buddy simulate --seed "
                         << seed << " --verbose";
  }
}

TEST(ScheduleTest, HeldFaultsPass) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const Result<> verdict = run_schedule(seed, {.holds_faults = true}).verdict;
    EXPECT_TRUE(verdict) << "seed " << seed << ": " << verdict.error().message;
  }
}

TEST(ScheduleTest, SchedulesWithCellsPass) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const uint32_t cell_count = 2 + seed % 2;
    const Result<> verdict = run_schedule(seed, {.cell_count = cell_count}).verdict;
    EXPECT_TRUE(verdict) << verdict.error().message << "\nreproduce with: buddy simulate --seed "
                         << seed << " --cells " << cell_count << " --verbose";
  }
}

TEST(ScheduleTest, FullClusterGetsCapacityToConverge) {
  SimulatedCluster cluster({.server_count = 4, .capacity_bytes = 32 * kMiB});
  Result<proto::AdminReply> reply;
  for (int index = 0; reply; ++index) {
    reply = cluster.execute_request(make_create_request(fmt::format("volume-{}", index), kMiB));
  }
  ASSERT_EQ(reply.error().code, ErrorCode::kNoSpace);
  for (const auto& [name, volume] : std::map(cluster.get_state().volume_ids)) {
    ASSERT_TRUE(cluster.write_blocks(volume, 0));
  }
  cluster.wipe_server(cluster.get_servers().front());
  cluster.get_servers().front().destroy_host();

  ASSERT_TRUE(restore_service(cluster));
  const Result<> verdict = cluster.verify_convergence();
  EXPECT_TRUE(verdict) << verdict.error().message;
}

// Destroys the primary of a new volume before the volume starts, and drains every server for which
// `should_drain(server, primary)` is true. Expects the operator to make the volume start.
void expect_start_after_drains(
    ClusterOptions options,
    const std::function<bool(const ServerRecord&, const ServerRecord&)>& should_drain) {
  SimulatedCluster cluster(std::move(options));
  cluster.run_for(3s);
  const ClusterState& state = cluster.get_state();
  cluster.get_administrator().submit_request(make_create_request("volume", kMiB));
  ASSERT_TRUE(cluster.run_until([&] { return state.volume_ids.contains("volume"); }));
  const VolumeId volume = state.volume_ids.at("volume");
  const DiskId primary = cluster.get_volume(volume).primary;
  cluster.wipe_server(cluster.get_server(primary));
  cluster.get_server(primary).destroy_host();
  for (const auto& [name, server] : state.servers) {
    if (should_drain(server, *state.disks.find(primary)->server))
      cluster.get_administrator().submit_request(make_mode_request(name, proto::MODE_DRAINING));
  }
  cluster.run_for(5s);
  ASSERT_FALSE(cluster.get_volume(volume).has_started());
  EXPECT_TRUE(finish_pending_requests(cluster));
  EXPECT_TRUE(cluster.get_volume(volume).has_started());
}

TEST(ScheduleTest, UnstartedVolumeGetsTwoActiveServers) {
  SimulatedCluster cluster({.server_count = 3});
  cluster.run_for(3s);
  cluster.get_administrator().submit_request(make_create_request("volume", kMiB));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_state().volume_ids.contains("volume"); }));
  const VolumeId volume = cluster.get_state().volume_ids.at("volume");
  cluster.get_server(cluster.get_volume(volume).primary).kill();
  for (const SimulatedServer& server : cluster.get_servers()) {
    cluster.get_administrator().submit_request(
        make_mode_request(server.get_name(), proto::MODE_DRAINING));
  }
  cluster.run_for(5s);
  ASSERT_FALSE(cluster.get_volume(volume).has_started());
  EXPECT_TRUE(finish_pending_requests(cluster));
  EXPECT_TRUE(cluster.get_volume(volume).has_started());
}

TEST(ScheduleTest, DestroyedServerDoesNotCountAsActive) {
  // The destroyed primary and one other server stay active.
  expect_start_after_drains({.server_count = 3},
                            [](const ServerRecord& server, const ServerRecord& primary) {
                              return server.host_index == (primary.host_index + 1) % 3;
                            });
}

TEST(ScheduleTest, ActiveServersOfOneHostCountOnce) {
  // Only the two servers of one other host stay active.
  expect_start_after_drains({.server_count = 6, .host_count = 3},
                            [](const ServerRecord& server, const ServerRecord& primary) {
                              return server.host_index != (primary.host_index + 1) % 3;
                            });
}

TEST(ScheduleTest, SeedDeterminesTrace) {
  const uint64_t first_hash = run_schedule(1).trace_hash;
  EXPECT_NE(run_schedule(2).trace_hash, first_hash);
  EXPECT_EQ(run_schedule(1).trace_hash, first_hash);
}

}  // namespace
}  // namespace buddy
