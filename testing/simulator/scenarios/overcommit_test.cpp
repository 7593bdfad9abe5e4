// Thin volumes whose sizes exceed the disks.

#include <gmock/gmock.h>

#include "admin/snapshot_requests.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class OvercommitTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kVolumeBlocks = 128;
  static constexpr uint64_t kStepBlocks = 16;

  // With the default settings otherwise. `volumes` are empty, and take all that may be reserved.
  void start_sold_out_cluster(uint32_t server_count, bool is_rebalance_enabled = true) {
    ClusterOptions options{
        .server_count = server_count, .capacity_bytes = 32 * kMiB, .io_timeout = 30min};
    options.settings.set_overcommit_percent(200);
    options.settings.set_is_rebalance_enabled(is_rebalance_enabled);
    options.is_verbose = std::getenv("BUDDY_SIMULATOR_VERBOSE") != nullptr;
    cluster.emplace(std::move(options));
    cluster->set_sample_probabilities(/*for_acknowledgements=*/0, /*for_records=*/0.02);
    while (true) {
      const std::string name = fmt::format("thin-{}", volumes.size());
      if (!cluster->execute_request(make_create_request(name, kVolumeBlocks * kBlockBytes))) break;
      volumes.push_back(cluster->get_state().volume_ids.at(name));
    }
    for (const Disk* disk : cluster->get_state().disks_by_index) {
      EXPECT_NEAR(disk->reserved_bytes, disk->capacity_bytes * 1.8, kMiB);
    }
  }

  static double get_used_share(const SimulatedServer& server) {
    const SpaceUsage usage = server.list_stores().at(0)->get_space_usage();
    return static_cast<double>(usage.used_bytes) / static_cast<double>(usage.capacity_bytes);
  }

  double get_mean_used_share() {
    double sum = 0;
    for (const SimulatedServer& server : cluster->get_servers()) sum += get_used_share(server);
    return sum / static_cast<double>(cluster->get_servers().size());
  }

  std::vector<VolumeId> list_volumes_of(const SimulatedServer& server) {
    return server.list_stores().at(0)->list_copies();
  }

  // Writes the next unwritten blocks, if there are any. False if that waits for 10 s.
  [[nodiscard]] bool grow_volume(VolumeId id) {
    if (written_blocks[id] == kVolumeBlocks) return true;
    EXPECT_TRUE(cluster->attach_volume(id));
    submit_blocks(id, VolumeHistory::Kind::kWrite, written_blocks[id], kStepBlocks);
    written_blocks[id] += kStepBlocks;
    return wait_for_replies();
  }

  void submit_blocks(VolumeId id, VolumeHistory::Kind kind, uint64_t first_block, uint64_t count) {
    ++pending_count;
    get_client().submit_request(id, kind, first_block * kSectorsPerBlock, count * kSectorsPerBlock,
                                [this](const Result<>& result) {
                                  EXPECT_TRUE(result) << result.error().message;
                                  --pending_count;
                                });
  }

  [[nodiscard]] bool wait_for_replies() {
    return cluster->run_until([this] { return pending_count == 0; }, 10s);
  }

  // Returns the volume whose write waits.
  VolumeId grow_until_blocked() {
    for (const VolumeId id : volumes) {
      while (written_blocks[id] < kVolumeBlocks) {
        if (!grow_volume(id)) return id;
      }
    }
    return {};
  }

  std::vector<VolumeId> volumes;
  std::map<VolumeId, uint64_t> written_blocks;
  size_t pending_count = 0;
};

TEST_F(OvercommitTest, FillsUnevenlyTo85PercentAndThenLosesAZone) {
  start_sold_out_cluster(/*server_count=*/9);
  // These grow three times as fast as the others, and would take over 130% of the server's
  // capacity.
  const std::vector<VolumeId> fast_volumes = list_volumes_of(cluster->get_servers()[1]);
  for (int round = 0; get_mean_used_share() < 0.85; ++round) {
    for (size_t index = 0; index < volumes.size() && get_mean_used_share() < 0.85; ++index) {
      const bool is_fast = std::ranges::count(fast_volumes, volumes[index]) > 0;
      if (!is_fast && (index + round) % 3 != 0) continue;
      ASSERT_TRUE(grow_volume(volumes[index]));
      cluster->run_for(100ms);
    }
  }
  cluster->run_for(30s);
  for (const SimulatedServer& server : cluster->get_servers())
    EXPECT_LT(get_used_share(server), 0.9);
  EXPECT_THAT(get_finding("overcommitted_space_low"), HasSubstr("add servers"));

  const uint64_t full_copy_bytes = cluster->get_state().full_copy_bytes;
  for (size_t index = 0; index < 9; index += 3)
    cluster->isolate_process(cluster->get_servers()[index]);
  // The temporary buddies and the growth together take about 6% of the surviving capacity.
  Random& random = cluster->get_world().get_random();
  for (Duration time = 0s; time < 10min; time += 100ms) {
    submit_blocks(random.select_element(volumes), VolumeHistory::Kind::kWrite,
                  random.generate_between(0, 3) * 40, 1);
    cluster->run_for(100ms);
  }
  ASSERT_TRUE(wait_for_replies());
  EXPECT_LT(cluster->get_longest_stall(), 1s);
  EXPECT_EQ(cluster->get_state().full_copy_bytes, full_copy_bytes);
  expect_convergence();
}

TEST_F(OvercommitTest, TemporaryCopiesLeaveADiskBeforeItsOwnVolumesFillIt) {
  start_sold_out_cluster(/*server_count=*/9);
  const auto set_rebalancing = [this](bool is_enabled) {
    proto::AdminRequest request;
    request.mutable_update_settings()->set_is_rebalance_enabled(is_enabled);
    ASSERT_TRUE(cluster->execute_request(request));
  };
  set_rebalancing(false);
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, 0));
  const SimulatedServer& server = cluster->get_servers()[1];
  const std::vector<VolumeId> own_volumes = list_volumes_of(server);
  size_t step_count = 0;
  const auto grow_own_volume = [&] {
    return grow_volume(own_volumes[step_count++ % own_volumes.size()]);
  };
  while (get_used_share(server) < 0.85) ASSERT_TRUE(grow_own_volume());
  for (size_t index = 0; index < 9; index += 3)
    cluster->isolate_process(cluster->get_servers()[index]);
  cluster->run_for(5s);
  set_rebalancing(true);
  for (const VolumeId id : list_volumes_of(server)) {
    if (std::ranges::count(own_volumes, id) > 0 || get_used_share(server) > 0.94) continue;
    ASSERT_TRUE(grow_volume(id));
  }
  ASSERT_GT(get_used_share(server), 0.94);
  // The data of its own volumes grows to 92% of the disk.
  for (const size_t end_count = step_count * 92 / 85; step_count < end_count; cluster->run_for(1s))
    ASSERT_TRUE(grow_own_volume());
  EXPECT_LT(get_used_share(server), 0.96);
  expect_convergence();
}

TEST_F(OvercommitTest, TemporaryCopiesLeaveSpaceForTheOnlyCompleteCopies) {
  start_sold_out_cluster(/*server_count=*/9, /*is_rebalance_enabled=*/false);
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->write_blocks(id, 0));
  const SimulatedServer& server = cluster->get_servers()[1];
  const std::vector<VolumeId> own_volumes = list_volumes_of(server);
  size_t step_count = 0;
  const auto grow_own_volume = [&] {
    return grow_volume(own_volumes[step_count++ % own_volumes.size()]);
  };
  while (get_used_share(server) < 0.85) ASSERT_TRUE(grow_own_volume());
  for (size_t index = 0; index < 9; index += 3)
    cluster->isolate_process(cluster->get_servers()[index]);
  cluster->run_for(5s);
  proto::AdminRequest request;
  request.mutable_update_settings()->set_is_rebalance_enabled(true);
  ASSERT_TRUE(cluster->execute_request(request));
  bool is_served = true;
  for (int round = 0; round < 4; ++round) {
    for (const VolumeId id : list_volumes_of(server)) {
      if (is_served && std::ranges::count(own_volumes, id) == 0) is_served = grow_volume(id);
    }
  }
  // The data of its own volumes grows to 92% of the disk.
  for (const size_t end_count = step_count * 92 / 85; is_served && step_count < end_count;)
    is_served = grow_own_volume();
  ASSERT_LT(get_mean_used_share(), 0.8);
  check_known_failure(is_served, "temporary copies may use all free space of a disk");
}

TEST_F(OvercommitTest, WritesLeaveADiskThatFillsWithoutRebalancing) {
  start_sold_out_cluster(/*server_count=*/6, /*is_rebalance_enabled=*/false);
  for (const VolumeId id : list_volumes_of(cluster->get_servers()[1])) {
    while (written_blocks[id] < kVolumeBlocks) ASSERT_TRUE(grow_volume(id));
  }
  expect_convergence();
}

TEST_F(OvercommitTest, WritesWaitOnFullDisksUntilATrim) {
  start_sold_out_cluster(/*server_count=*/2);
  const VolumeId blocked = grow_until_blocked();
  ASSERT_NE(blocked, VolumeId{});
  EXPECT_THAT(get_finding("overcommitted_space_low"), HasSubstr("its writes wait"));
  EXPECT_FALSE(cluster->execute_request(make_create_request("new", kBlockBytes)));

  // The disks stay overcommitted, so the write must not fail.
  proto::AdminRequest request;
  request.mutable_update_settings()->set_overcommit_percent(100);
  ASSERT_TRUE(cluster->execute_request(request));
  cluster->run_for(1min);
  EXPECT_EQ(pending_count, 1);
  EXPECT_TRUE(cluster->read_written_blocks(volumes[0]));
  submit_blocks(volumes[0], VolumeHistory::Kind::kZero, 0, kVolumeBlocks);
  EXPECT_TRUE(wait_for_replies());
  expect_convergence();
}

// One disk stays just below the limit, so it takes the primaries of the waiting volumes.
TEST_F(OvercommitTest, RolesStayUnchangedWhileWritesWait) {
  start_sold_out_cluster(/*server_count=*/3);
  for (const VolumeId id : volumes) ASSERT_TRUE(cluster->attach_volume(id));
  for (uint64_t block = 0; block < kVolumeBlocks; block += kStepBlocks) {
    for (const VolumeId id : volumes) {
      submit_blocks(id, VolumeHistory::Kind::kWrite, block, kStepBlocks);
      cluster->run_for(20ms);
    }
  }
  cluster->run_for(5s);
  const uint64_t configuration_count = get_counter("control.configuration");
  cluster->run_for(1min);
  EXPECT_GT(pending_count, 0);
  EXPECT_EQ(get_counter("control.configuration"), configuration_count);
}

TEST_F(OvercommitTest, PartialWriteBehindASlowReadWaitsForSpaceDespiteASnapshot) {
  start_sold_out_cluster(/*server_count=*/2);
  volume = volumes.front();
  ASSERT_TRUE(
      cluster->execute_request(make_delete_request(cluster->get_volume(volumes.back()).name)));
  volumes.pop_back();
  while (written_blocks[volume] < kVolumeBlocks) ASSERT_TRUE(grow_volume(volume));
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request("thin-0@first", {})));
  ASSERT_TRUE(cluster->write_blocks(volume, 0, kVolumeBlocks / 2));
  ASSERT_NE(grow_until_blocked(), VolumeId{});
  cluster->run_for(5s);
  for (const SimulatedServer& server : cluster->get_servers())
    set_disk_conditions(server, {.minimum_latency = 1300ms, .maximum_latency = 1300ms});
  // It exceeds the snapshot's headroom.
  const auto is_answered = std::make_shared<bool>(false);
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 100 * kSectorsPerBlock,
                              kStepBlocks * kSectorsPerBlock + 1,
                              [is_answered](const Result<>&) { *is_answered = true; });
  cluster->run_for(10s);
  EXPECT_FALSE(*is_answered);
}

TEST_F(OvercommitTest, FullDisksKeepTheRetainedCopiesUntilServersAreAdded) {
  start_sold_out_cluster(/*server_count=*/3);
  const SimulatedServer& absent = cluster->get_servers()[0];
  const std::vector<VolumeId> retained = list_volumes_of(absent);
  for (const VolumeId id : volumes) ASSERT_TRUE(grow_volume(id));
  cluster->isolate_process(cluster->get_servers()[0]);
  ASSERT_NE(grow_until_blocked(), VolumeId{});
  cluster->run_for(5min);
  for (const VolumeId id : retained) {
    volume = id;
    EXPECT_NE(find_copy(absent), nullptr);
  }
  cluster->add_server();
  cluster->add_server();
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([this] { return pending_count == 0; }));
  expect_convergence();
}

TEST_F(OvercommitTest, LostServerIsRebuiltAlthoughEverythingIsReserved) {
  start_sold_out_cluster(/*server_count=*/4);
  for (const VolumeId id : volumes) ASSERT_TRUE(grow_volume(id));
  SimulatedServer& lost = cluster->get_servers()[1];
  cluster->crash_server(lost);
  ASSERT_TRUE(set_mode(lost, proto::MODE_REMOVED));
  for (const VolumeId id : volumes) {
    volume = id;
    ASSERT_TRUE(wait_until_synchronized());
  }
}

}  // namespace
}  // namespace buddy
