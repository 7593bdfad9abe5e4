// The known cases in which re-copy sends more than its budget, or is slower than its deadline.

#include "admin/snapshot_requests.h"
#include "rpc/peer_messages.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/damage_fixture.h"

namespace buddy {
namespace {

class RecopyLimitTest : public DamageTest {
 protected:
  // Freezes old_primary during a full copy, and returns the bytes that it sends when it resumes
  // after the budget has become `budget`.
  uint64_t measure_resumed_bytes(uint64_t budget, bool is_target_frozen) {
    ClusterOptions options = make_options(kShortWaitSeconds);
    options.settings.set_is_latency_feedback_enabled(false);
    start_cluster(options);
    std::vector<SimulatedServer*> servers{old_primary, &replace_buddy()};
    EXPECT_TRUE(wait_for_fill_bytes(kSlowBudget));
    EXPECT_TRUE(cluster->run_until_step(ProtocolStep::kFillData));
    if (!is_target_frozen) servers.pop_back();
    for (SimulatedServer* server : servers) {
      isolate_from_controllers(*server);
      server->get_host().freeze();
    }
    EXPECT_TRUE(cluster->execute_request(make_budget_request(budget)));
    cluster->run_for(15s);
    const uint64_t initial_bytes = cluster->get_fill_bytes();
    for (SimulatedServer* server : servers) server->get_host().resume();
    cluster->run_for(10s);
    return cluster->get_fill_bytes() - initial_bytes;
  }

  // Starts a cluster with `budget`. The result counts the block data that repairs send.
  std::shared_ptr<uint64_t> start_counting_repairs(uint64_t budget) {
    start_cluster();
    EXPECT_TRUE(cluster->execute_request(make_budget_request(budget)));
    cluster->run_for(3s);
    auto repaired_bytes = std::make_shared<uint64_t>(0);
    cluster->get_frame_monitor().add_observer([repaired_bytes](const ObservedFrame& frame) {
      if (frame.type == BlockReply::kType) *repaired_bytes += frame.payload.size();
    });
    return repaired_bytes;
  }
};

TEST_F(RecopyLimitTest, FrozenSourceSendsNothingAfterRecopyWasPaused) {
  const uint64_t size_bytes = measure_resumed_bytes(0, /*is_target_frozen=*/false);
  EXPECT_LE(size_bytes, kSlowBudget * 15 / 100);
  check_known_failure(size_bytes == 0, "the lease ends by a clock that was frozen");
}

TEST_F(RecopyLimitTest, FrozenSourceAndTargetObserveALoweredBudget) {
  constexpr uint64_t kBudget = 16 * kKiB;
  check_known_miss(measure_resumed_bytes(kBudget, /*is_target_frozen=*/true), 10 * kBudget, 2,
                   "the source sends the rest of its lease at the old rate");
}

TEST_F(RecopyLimitTest, RepairsStayWithinTheBudget) {
  constexpr uint64_t kBudget = 16 * kKiB;
  const auto repaired_bytes = start_counting_repairs(kBudget);
  // No guest reads the buddy's blocks, so only the scrub finds them.
  cluster->add_bad_sectors(*old_buddy, kPrefilledBlocks);
  ASSERT_TRUE(cluster->run_until([&] { return *repaired_bytes > 0; }, 60min));
  cluster->run_for(9s);
  EXPECT_LE(*repaired_bytes, 10 * kBudget);
  EXPECT_GE(*repaired_bytes, 3 * kBudget);
}

TEST_F(RecopyLimitTest, BackgroundRepairsWaitWhileRecopyIsPaused) {
  const auto repaired_bytes = start_counting_repairs(0);
  cluster->add_bad_sectors(*old_buddy, kPrefilledBlocks);
  const auto is_damaged = [&] {
    return cluster->get_state().has_damaged_member(cluster->get_volume(volume));
  };
  ASSERT_TRUE(cluster->run_until(is_damaged, 60min));
  cluster->run_for(20s);
  EXPECT_EQ(*repaired_bytes, 0U);
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  EXPECT_TRUE(cluster->run_until([&] { return !is_damaged(); }, 1min));
}

TEST_F(RecopyLimitTest, ReadRepairsItsBlockWhileRecopyIsPaused) {
  const auto repaired_bytes = start_counting_repairs(0);
  damage_block(*old_primary, kBlock);
  EXPECT_TRUE(read_block(kBlock));
  EXPECT_GT(*repaired_bytes, 0U);
}

TEST_F(RecopyLimitTest, CloneResumesItsCopyAfterAFailover) {
  start_cluster(make_options(/*wait_seconds=*/900, /*server_count=*/6));
  ASSERT_TRUE(cluster->execute_request(*make_create_snapshot_request("volume-1@base", {})));
  ASSERT_TRUE(cluster->execute_request(*make_clone_request("volume-1@base", "clone")));
  volume = cluster->get_state().volume_ids.at("clone");
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(wait_for_fill_bytes(cluster->get_fill_bytes() + kPrefilledBytes * 3 / 4));
    SimulatedServer& member = get_primary();
    member.kill();
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(member); }));
    ASSERT_TRUE(cluster->execute_request(
        *make_create_snapshot_request(fmt::format("clone@entry{}", count), {})));
    member.start();
  }
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_state().clones.empty(); }, 10min));
  // Each member needs the parent once.
  EXPECT_LE(cluster->get_fill_bytes(), 2 * kPrefilledBytes * 11 / 10);
}

class QueuedReplayTest : public RecopyLimitTest {
 protected:
  static constexpr Duration kOutage = 45s;

  // Replays `mib_count` MiB, and sets replay_duration_. The delay of the links to the target rises
  // to between these two values.
  void run_replay(Duration minimum_delay, Duration maximum_delay, uint64_t mib_count) {
    ClusterOptions options = make_options();
    options.settings.set_server_bytes_per_second(100 * kMiB);
    start_cluster(options);
    replace_buddy();
    for (uint64_t index = 0; index < mib_count; ++index)
      ASSERT_TRUE(cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks));
    cluster->run_for(kOutage);
    get_network().heal_partitions();
    const Duration start_time = cluster->get_world().get_time();
    ASSERT_TRUE(wait_for_fill_bytes(16 * kBlockBytes));
    for (const SimulatedServer& server : cluster->get_servers()) {
      get_network().get_link(server.get_host(), old_buddy->get_host()).conditions = {minimum_delay,
                                                                                     maximum_delay};
    }
    ASSERT_TRUE(wait_until_synchronized(20min));
    replay_duration_ = cluster->get_world().get_time() - start_time;
  }

  Duration replay_duration_{};
};

TEST_F(QueuedReplayTest, ReplayBehindALongQueueMeetsItsDeadline) {
  ASSERT_NO_FATAL_FAILURE(run_replay(250ms, 250ms, /*mib_count=*/8));
  EXPECT_LE(replay_duration_ / 1s, kOutage / 1s);
}

TEST_F(QueuedReplayTest, ReplayBehindAVaryingQueueMeetsItsDeadline) {
  ASSERT_NO_FATAL_FAILURE(run_replay(220ms, 320ms, /*mib_count=*/16));
  EXPECT_LE(replay_duration_ / 1s, 10min / 1s);
}

}  // namespace
}  // namespace buddy
