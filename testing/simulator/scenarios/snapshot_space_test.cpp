// The space that snapshots hold, on clusters whose volumes are fully written.

#include "admin/snapshot_requests.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class SnapshotSpaceTest : public ScenarioTest {
 protected:
  // Each copy takes `volume_percent` of a disk.
  void fill_cluster(uint32_t server_count, size_t volume_count, double volume_percent,
                    uint64_t seed = 1) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, server_count);
    options.seed = seed;
    options.is_verbose = std::getenv("BUDDY_SIMULATOR_VERBOSE") != nullptr;
    options.capacity_bytes = 64 * kMiB;
    options.settings.clear_server_bytes_per_second();
    options.settings.set_is_rebalance_enabled(true);
    cluster.emplace(options);
    // Each sample recovers the stores. expect_convergence checks all copies.
    cluster->set_sample_probabilities(0, 0);
    block_count_ =
        static_cast<uint64_t>(static_cast<double>(get_capacity_bytes()) * volume_percent / 100) /
        kBlockBytes;
    while (volumes_.size() < volume_count) {
      volumes_.push_back(cluster->create_volume(block_count_ * kBlockBytes));
      write_range(volumes_.back(), 0, block_count_);
    }
  }

  uint64_t get_capacity_bytes() {
    return cluster->get_state().disks_by_index.front()->capacity_bytes;
  }

  void write_range(VolumeId id, uint64_t first_block, uint64_t block_count) {
    constexpr uint64_t kRequestBlocks = 64;
    for (uint64_t offset = 0; offset < block_count; offset += kRequestBlocks) {
      const Result<> result = cluster->write_blocks(id, first_block + offset,
                                                    std::min(kRequestBlocks, block_count - offset));
      ASSERT_TRUE(result) << result.error().message;
    }
  }

  std::string get_path(VolumeId id, uint64_t day) {
    return fmt::format("{}@day-{}", cluster->get_volume(id).name, day);
  }

  Result<proto::AdminReply> create_snapshot(VolumeId id, uint64_t day) {
    return cluster->execute_request(make_create_snapshot_request(get_path(id, day), {}).value());
  }

  [[nodiscard]] bool delete_snapshot(VolumeId id, uint64_t day) {
    return cluster->execute_request(make_delete_snapshot_request(get_path(id, day)).value())
        .has_value();
  }

  std::string get_space_warning() {
    proto::AdminRequest request;
    request.mutable_get_status();
    const proto::AdminReply reply = cluster->execute_request(request).value();
    std::string text;
    for (const auto& finding : reply.status().findings()) {
      if (finding.code() == "snapshot_space_low") text += finding.message();
    }
    return text;
  }

  std::vector<VolumeId> volumes_;
  uint64_t block_count_ = 0;
};

TEST_F(SnapshotSpaceTest, ClusterAt70PercentKeepsSevenSnapshotsThroughZoneOutageAndServerLoss) {
  fill_cluster(/*server_count=*/12, /*volume_count=*/120, /*volume_percent=*/3.5);
  const uint64_t daily_blocks = block_count_ / 50;
  for (uint64_t day = 0; day < 9; ++day) {
    for (const VolumeId id : volumes_) {
      ASSERT_TRUE(create_snapshot(id, day)) << get_path(id, day);
      ASSERT_TRUE(day < 7 || delete_snapshot(id, day - 7));
      write_range(id, day * daily_blocks, daily_blocks);
    }
    cluster->run_for(20s);
  }

  auto& servers = cluster->get_servers();
  for (size_t index = 0; index < servers.size(); index += 3)
    cluster->isolate_process(servers[index]);
  for (const VolumeId id : volumes_) write_range(id, 9 * daily_blocks, daily_blocks / 4);
  expect_convergence();

  cluster->crash_server(servers[1]);
  cluster->run_for(5s);
  ASSERT_TRUE(set_mode(servers[1], proto::MODE_REMOVED));
  for (const VolumeId id : volumes_) {
    volume = id;
    ASSERT_TRUE(wait_until_synchronized());
    EXPECT_FALSE(is_member(servers[1]));
    EXPECT_EQ(cluster->get_volume(id).get_lineage().snapshots_size(), 7);
    EXPECT_TRUE(cluster->read_written_blocks(id));
  }
}

TEST_F(SnapshotSpaceTest, GuestThatOverwritesEverythingDisplacesVolumesAndThenGetsNoSnapshot) {
  fill_cluster(/*server_count=*/6, /*volume_count=*/30, /*volume_percent=*/7);
  volume = volumes_.front();
  uint64_t day = 0;
  Result<proto::AdminReply> reply;
  while ((reply = create_snapshot(volume, day))) {
    ASSERT_NO_FATAL_FAILURE(write_range(volume, 0, block_count_));
    cluster->run_for(60s);
    ++day;
  }
  EXPECT_EQ(reply.error().code, ErrorCode::kNoSpace);
  // Without moves, two snapshots fit between 70% and 90%.
  EXPECT_GT(day, 3U);
  EXPECT_EQ(cluster->get_volume(volume).get_lineage().snapshots_size(), day);
  const std::string warning = get_space_warning();
  EXPECT_NE(warning.find("most for volume " + cluster->get_volume(volume).name + " "),
            std::string::npos)
      << warning;
  for (const VolumeId id : volumes_) write_range(id, 0, block_count_);

  for (uint64_t index = 0; index < day; ++index) ASSERT_TRUE(delete_snapshot(volume, index));
  cluster->run_for(60s);
  EXPECT_EQ(get_space_warning(), "");
  EXPECT_TRUE(create_snapshot(volume, day));
  expect_convergence();
}

TEST_F(SnapshotSpaceTest, HeadroomFollowsGuestsThatAllOverwriteEverything) {
  fill_cluster(/*server_count=*/3, /*volume_count=*/9, /*volume_percent=*/6);
  std::vector<size_t> accepted_counts(3);
  for (uint64_t day = 0; day < accepted_counts.size(); ++day) {
    for (const VolumeId id : volumes_) accepted_counts[day] += create_snapshot(id, day) ? 1 : 0;
    for (const VolumeId id : volumes_) ASSERT_NO_FATAL_FAILURE(write_range(id, 0, block_count_));
    cluster->run_for(60s);
  }
  EXPECT_EQ(accepted_counts.front(), volumes_.size());
  EXPECT_EQ(accepted_counts.back(), 0U);
  expect_convergence();
}

TEST_F(SnapshotSpaceTest, SnapshotIsRefusedIfOneOverwriteWouldFillTheDisk) {
  fill_cluster(/*server_count=*/3, /*volume_count=*/3, /*volume_percent=*/35);
  const auto reply = create_snapshot(volumes_.front(), 0);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(cluster->get_volume(volumes_.front()).get_lineage().snapshot_bytes(), 0U);
}

TEST_F(SnapshotSpaceTest, LaterVolumesLeaveSpaceForOneOverwrite) {
  for (const uint64_t day_count : {1, 2}) {
    SCOPED_TRACE(day_count);
    volumes_.clear();
    fill_cluster(/*server_count=*/2, /*volume_count=*/1, /*volume_percent=*/25);
    volume = volumes_.front();
    ASSERT_TRUE(create_snapshot(volume, 0));
    for (uint64_t day = 1; day < day_count; ++day) {
      write_range(volume, 0, block_count_);
      cluster->run_for(60s);
      ASSERT_TRUE(create_snapshot(volume, day));
      ASSERT_TRUE(delete_snapshot(volume, day - 1));
    }
    cluster->run_for(60s);

    const uint64_t neighbor_blocks = (get_capacity_bytes() * 89 / 100 -
                                      cluster->get_state().disks_by_index.front()->reserved_bytes) /
                                     kBlockBytes;
    const VolumeId neighbor = cluster->create_volume(neighbor_blocks * kBlockBytes);
    write_range(volume, 0, block_count_);
    write_range(neighbor, 0, neighbor_blocks);
  }
}

TEST_F(SnapshotSpaceTest, StatusWarnsWhenSnapshotsPreventARebuild) {
  fill_cluster(/*server_count=*/3, /*volume_count=*/6, /*volume_percent=*/12);
  volume = volumes_.front();
  // The third server has 44.5% for a rebuild, and three snapshots bring the volume to 48%.
  for (uint64_t day = 0; day < 3; ++day) {
    EXPECT_EQ(get_space_warning(), "");
    ASSERT_TRUE(create_snapshot(volume, day));
    write_range(volume, 0, block_count_);
    cluster->run_for(5s);
  }
  EXPECT_NE(get_space_warning().find("to rebuild it"), std::string::npos);
}

TEST_F(SnapshotSpaceTest, SecondCopyGetsSpaceThatSnapshotsDoNot) {
  fill_cluster(/*server_count=*/3, /*volume_count=*/4, /*volume_percent=*/23);
  SimulatedServer& lost = cluster->get_servers().front();
  cluster->crash_server(lost);
  cluster->run_for(5s);
  ASSERT_TRUE(set_mode(lost, proto::MODE_REMOVED));
  for (const VolumeId id : volumes_) {
    volume = id;
    ASSERT_TRUE(wait_until_synchronized());
    EXPECT_FALSE(is_member(lost));
  }
  EXPECT_FALSE(create_snapshot(volume, 0));
}

// The parameter is the seed. BUDDY_SPACE_SEED_COUNT selects more seeds.
class SnapshotSpaceScheduleTest : public SnapshotSpaceTest,
                                  public testing::WithParamInterface<uint64_t> {
 protected:
  // Open loop: each guest writes or trims a part of the range about twice per second.
  void run_guests(Random& random, uint64_t first_block, uint64_t block_count, Duration duration) {
    for (Duration time{}; time < duration && cluster->get_verdict(); time += 100ms) {
      for (const VolumeId id : volumes_) {
        if (!random.generate_bool(0.2)) continue;
        const uint64_t offset = random.generate_below(block_count);
        const uint64_t length = random.generate_between(1, block_count - offset);
        const auto kind =
            random.generate_bool(0.25) ? VolumeHistory::Kind::kZero : VolumeHistory::Kind::kWrite;
        ++pending_request_count_;
        get_client().submit_request(id, kind, (first_block + offset) * kSectorsPerBlock,
                                    length * kSectorsPerBlock, [this](const Result<>& result) {
                                      EXPECT_TRUE(result) << result.error().message;
                                      --pending_request_count_;
                                    });
      }
      cluster->run_for(100ms);
    }
  }

  // Crashes or isolates one server or its whole zone.
  void inject_fault(Random& random) {
    auto& servers = cluster->get_servers();
    const uint32_t zone_count = cluster->get_options().zone_count;
    const size_t stride = random.generate_bool(0.5) ? zone_count : servers.size();
    const bool is_crash = random.generate_bool(0.5);
    for (size_t index = random.generate_below(stride); index < servers.size(); index += stride)
      is_crash ? cluster->crash_server(servers[index]) : cluster->isolate_process(servers[index]);
  }

  size_t pending_request_count_ = 0;
};

// Volumes take 84% of each disk, and their snapshots grow until new ones are refused.
TEST_P(SnapshotSpaceScheduleTest, NoGuestFailsOrStallsOnNearlyFullDisks) {
  constexpr uint64_t kDayCount = 6;
  Random random(GetParam());
  fill_cluster(/*server_count=*/6, /*volume_count=*/36, /*volume_percent=*/7, GetParam());
  const uint64_t daily_blocks = block_count_ / 50;
  const uint64_t fault_day = random.generate_between(kDayCount - 3, kDayCount - 1);
  const VolumeId fault_volume = random.select_element(volumes_);
  size_t refusal_count = 0;
  for (uint64_t day = 0; day < kDayCount && !HasFailure(); ++day) {
    for (const VolumeId id : volumes_) {
      if (const auto reply = create_snapshot(id, day); !reply) {
        ASSERT_EQ(reply.error().code, ErrorCode::kNoSpace) << reply.error().message;
        ++refusal_count;
      }
      run_guests(random, day * daily_blocks, /*block_count=*/2, 100ms);
      if (day == fault_day && id == fault_volume) inject_fault(random);
    }
    run_guests(random, day * daily_blocks, daily_blocks, random.generate_between(2s, 12s));
    get_network().heal_partitions();
    for (SimulatedProcess* process : cluster->list_processes()) process->start();
  }
  EXPECT_TRUE(cluster->run_until([&] { return pending_request_count_ == 0; }));
  EXPECT_GT(refusal_count, 0U);
  expect_convergence();
}

uint64_t get_seed_count() {
  const char* count = std::getenv("BUDDY_SPACE_SEED_COUNT");
  return count != nullptr ? std::stoull(count) : 2;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotSpaceScheduleTest,
                         testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace buddy
