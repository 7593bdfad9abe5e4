// Work that takes longer than a timeout must neither be repeated nor be done for nobody.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class RepeatedWorkTest : public StallTest {
 protected:
  // Each volume keeps one read in flight, and the disks need over 4 s for one read of each.
  void expect_useful_reads(Duration io_timeout, size_t volume_count, uint64_t seed = 1) {
    constexpr uint64_t kReadsPerSecond = 60;
    constexpr auto kDuration = 20s;
    ClusterOptions options = make_stall_options(/*server_count=*/2, seed);
    options.io_timeout = io_timeout;
    start_cluster(options);
    cluster->set_sample_probabilities(0, 0);
    std::vector<VolumeId> volumes;
    while (volumes.size() < volume_count) {
      volumes.push_back(cluster->create_volume(kMiB));
      ASSERT_TRUE(cluster->write_blocks(volumes.back(), 0));
    }
    cluster->run_for(5s);
    for (const SimulatedServer& server : cluster->get_servers())
      set_disk_conditions(server, {.operations_per_second = kReadsPerSecond});
    for (const VolumeId id : volumes) {
      read_continuously(id);
      run_overloaded(10s / std::ssize(volumes));
    }
    run_overloaded(15s);
    read_count = 0;
    run_overloaded(kDuration);
    EXPECT_GE(read_count, 2 * kReadsPerSecond * kDuration.count() * 8 / 10);
  }

  void read_continuously(VolumeId id) {
    get_client().submit_request(id, VolumeHistory::Kind::kRead, 0, kSectorsPerBlock,
                                [this, id](const Result<>& result) {
                                  read_count += result ? 1 : 0;
                                  read_continuously(id);
                                });
  }

  // The conditions of the stall bound do not hold.
  void run_overloaded(Duration duration) {
    const Duration end_time = cluster->get_world().get_time() + duration;
    do {
      cluster->run_for(end_time - cluster->get_world().get_time());
    } while (clear_stall_violation());
  }

  void limit_member_links() {
    const LinkConditions conditions{.bytes_per_second = link_bytes_per_second};
    cluster->record_fault("bandwidth", old_primary->get_name());
    get_network().get_link(old_primary->get_host(), old_buddy->get_host()).conditions = conditions;
    get_network().get_link(old_buddy->get_host(), old_primary->get_host()).conditions = conditions;
  }

  bool has_waiting_volume() {
    return std::ranges::any_of(get_client().get_attachments(), [](const auto& entry) {
      return !entry.second.submission_times.empty();
    });
  }

  // Returns the time until all requests have finished, in multiples of one transfer of
  // `size_bytes`.
  double measure_transfers(uint64_t size_bytes) {
    const Duration start_time = cluster->get_world().get_time();
    const Duration transfer_time = 1ms * (size_bytes * 1000 / link_bytes_per_second);
    while (has_waiting_volume() && cluster->get_verdict() &&
           cluster->get_world().get_time() < start_time + kMaxTransferCount * transfer_time) {
      run_overloaded(100ms);
    }
    return to_seconds(cluster->get_world().get_time() - start_time) / to_seconds(transfer_time);
  }

  // The same, for writes that are in flight on the slow link when one server restarts.
  double measure_restart(size_t volume_count, uint64_t size_bytes) {
    start_cluster(make_stall_options(/*server_count=*/2));
    std::vector volumes = {volume};
    while (volumes.size() < volume_count) {
      volumes.push_back(cluster->create_volume());
      EXPECT_TRUE(cluster->write_blocks(volumes.back(), 0, kPrefilledBlocks));
    }
    limit_member_links();
    for (const VolumeId id : volumes)
      get_client().submit_request(id, VolumeHistory::Kind::kWrite, 0, size_bytes / kSectorBytes);
    cluster->run_for(100ms);
    old_buddy->kill();
    old_buddy->start();
    return measure_transfers(volume_count * size_bytes);
  }

  static constexpr int kMaxTransferCount = 6;

  uint64_t link_bytes_per_second = 50'000;
  uint64_t read_count = 0;
};

TEST_F(RepeatedWorkTest, OverloadedDisksServeWaitingReads) {
  expect_useful_reads(/*io_timeout=*/30min, /*volume_count=*/500);
}

TEST_F(RepeatedWorkTest, OverloadedDisksServeNoAbandonedReads) {
  expect_useful_reads(/*io_timeout=*/2s, /*volume_count=*/500);
}

// With this seed, both disks count as healthy for 0.4 s in the middle of the overload.
TEST_F(RepeatedWorkTest, BriefRecoveryOfOverloadedDisksKeepsTheirThroughput) {
  expect_useful_reads(/*io_timeout=*/2s, /*volume_count=*/500, /*seed=*/2);
}

TEST_F(RepeatedWorkTest, WriteCrossesASlowLinkBetweenTheOnlyServers) {
  start_cluster(make_stall_options(/*server_count=*/2));
  limit_member_links();
  get_client().submit_request(volume, VolumeHistory::Kind::kWrite, 0,
                              kMaxRequestBytes / kSectorBytes);
  EXPECT_LT(measure_transfers(kMaxRequestBytes), 3);
}

TEST_F(RepeatedWorkTest, PrepareCrossesASlowLinkBetweenTheOnlyServers) {
  EXPECT_LT(measure_restart(/*volume_count=*/1, 2 * kMiB), kMaxTransferCount);
}

TEST_F(RepeatedWorkTest, PreparesOfSeveralVolumesCrossASlowLink) {
  EXPECT_LT(measure_restart(/*volume_count=*/12, 512 * kKiB), kMaxTransferCount);
}

TEST_F(RepeatedWorkTest, PreparesCrossALongQueueThatPingsOvertake) {
  link_bytes_per_second = 2'000'000;
  check_known_failure(measure_restart(/*volume_count=*/60, 512 * kKiB) < kMaxTransferCount,
                      "each member's grant voids the other's queued prepare");
}

}  // namespace
}  // namespace buddy
