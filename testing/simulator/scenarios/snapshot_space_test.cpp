// The space that snapshots hold, on clusters whose volumes are fully written.

#include "admin/snapshot_requests.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class SnapshotSpaceTest : public ScenarioTest {
 protected:
  // Each copy takes `volume_percent` of a disk.
  void fill_cluster(uint32_t server_count, size_t volume_count, double volume_percent) {
    ClusterOptions options = make_options(/*wait_seconds=*/900, server_count);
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
    for (const auto& finding : reply.status().findings()) {
      if (finding.code() == "snapshot_space_low") return finding.message();
    }
    return "";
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
  EXPECT_NE(warning.find("volume " + cluster->get_volume(volume).name + " "), std::string::npos)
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

}  // namespace
}  // namespace buddy
