// Small fill frames on saturated links. BudgetChecker counts their headers and acknowledgements.

#include <functional>
#include <set>

#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class FillBudgetTest : public ScenarioTest {
 protected:
  // Drains a server in each zone, with every server's clock 4% fast, so that the zone links carry
  // fills in both directions. `write_volume` fills each volume.
  void drain_all_zones(uint64_t zone_budget, int volume_count,
                       const std::function<void(VolumeId)>& write_volume) {
    ClusterOptions options = make_options(900, /*server_count=*/9);
    options.settings.set_server_bytes_per_second(100 * kMiB);
    options.settings.set_zone_bytes_per_second(zone_budget);
    start_cluster(options);
    for (int index = 0; index < volume_count; ++index)
      write_volume(cluster->create_volume(4 * kMiB));
    std::set<std::string> zones;
    for (SimulatedServer& server : cluster->get_servers()) {
      server.get_host().set_clock_drift(40'000);
      if (!zones.insert(server.get_loop_options().front().zone).second) continue;
      ASSERT_TRUE(set_mode(server, proto::MODE_DRAINING));
    }
    cluster->run_for(25s);
    // More than one link carries in the checker's window.
    EXPECT_GT(cluster->get_fill_bytes(), 10 * zone_budget);
  }

  // Returns when old_primary is sending a full copy at the whole kSlowBudget.
  void start_full_copy() {
    ClusterOptions options = make_options(kShortWaitSeconds);
    options.settings.set_is_latency_feedback_enabled(false);
    start_cluster(options);
    replace_buddy();
    ASSERT_TRUE(wait_for_fill_bytes(kSlowBudget));
  }

  // Lets the frozen old_primary run without a controller, and returns the fill bytes that follow.
  uint64_t resume_source() {
    const uint64_t initial_bytes = cluster->get_fill_bytes();
    old_primary->get_host().resume();
    cluster->run_for(5s);
    return cluster->get_fill_bytes() - initial_bytes;
  }
};

TEST_F(FillBudgetTest, OneBlockFramesStayWithinTheBudget) {
  drain_all_zones(128 * kKiB, 36,
                  [&](VolumeId id) { ASSERT_TRUE(cluster->write_blocks(id, 0, 256)); });
}

TEST_F(FillBudgetTest, SourceWithFastClockStaysWithinTheBudget) {
  start_cluster(make_options(kShortWaitSeconds));
  ASSERT_TRUE(cluster->write_blocks(volume, kPrefilledBlocks, kPrefilledBlocks));
  old_primary->get_host().set_clock_drift(40'000);
  replace_buddy();
  EXPECT_TRUE(wait_until_synchronized());
}

TEST_F(FillBudgetTest, FrozenSourceSendsOneWindowAfterItsLease) {
  for (Duration delay = 0ms; delay < 700ms; delay += 70ms) {
    start_full_copy();
    cluster->run_for(delay);
    isolate_from_controllers(*old_primary);
    old_primary->get_host().freeze();
    cluster->run_for(4s);
    EXPECT_LE(resume_source(), kSlowBudget * 15 / 100);
  }
}

TEST_F(FillBudgetTest, RebootedTargetDoesNotProlongTheLeaseOfAFrozenSource) {
  start_full_copy();
  SimulatedServer& target = get_buddy();
  isolate_from_controllers(*old_primary);
  old_primary->get_host().freeze();
  target.kill();
  target.get_host().set_clock_back(10min);
  target.start();
  cluster->run_for(4s);
  EXPECT_LE(resume_source(), kSlowBudget * 15 / 100);
}

// The frame has left the product before the freeze, so no check could hold it back.
TEST_F(FillBudgetTest, SourceThatWasFrozenWhileRecopyWasPausedSendsOnlyItsLastFrame) {
  start_full_copy();
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillData));
  isolate_from_controllers(*old_primary);
  old_primary->get_host().freeze();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->run_for(4s);
  EXPECT_LT(resume_source(), 2 * kBlockBytes);
}

TEST_F(FillBudgetTest, SourceThatWasFrozenThroughTwoBudgetChangesSendsOneWindowOfItsLease) {
  start_full_copy();
  isolate_from_controllers(*old_primary);
  old_primary->get_host().freeze();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(kSlowBudget / 5)));
  // Without a reply, only the window stops the source.
  get_buddy().get_host().pause();
  ASSERT_TRUE(cluster->execute_request(make_budget_request(0)));
  cluster->run_for(4s);
  EXPECT_LE(resume_source(), kSlowBudget * 15 / 100);
}

struct FreezeCase {
  int source_count = 0;
  bool is_target_frozen = false;
  int leader_change_count = 0;
};

class FrozenFlowTest : public FillBudgetTest, public testing::WithParamInterface<FreezeCase> {};

INSTANTIATE_TEST_SUITE_P(, FrozenFlowTest,
                         testing::Values(FreezeCase{3, false, 0}, FreezeCase{3, false, 2},
                                         FreezeCase{1, true, 0}, FreezeCase{1, true, 2}));

// The other sources inherit the rate of each one that freezes.
TEST_P(FrozenFlowTest, SourcesResumeWithinTheBudgetThatOthersUse) {
  constexpr uint64_t kZoneBudget = 64 * kKiB;
  ClusterOptions options = make_options(900, /*server_count=*/10);
  options.zone_count = 2;
  options.settings.set_zone_bytes_per_second(kZoneBudget);
  options.settings.set_is_latency_feedback_enabled(false);
  options.settings.set_server_bytes_per_second(100 * kMiB);
  start_cluster(options, 4 * kMiB);
  cluster->set_sample_probabilities(0, 0);
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(cluster->write_blocks(cluster->create_volume(4 * kMiB), 0, kPrefilledBlocks));
  }
  SimulatedHost* source = nullptr;
  SimulatedHost* target = nullptr;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type != FrameType::kFillData) return;
    source = &frame.stream.source;
    target = &frame.stream.destination;
  });
  for (const SimulatedServer& server : cluster->get_servers()) {
    server.get_host().set_clock_drift(40'000);
  }
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
  std::set<SimulatedHost*> frozen_hosts;
  for (int count = 0; count < GetParam().source_count; ++count) {
    cluster->run_for(5s);
    ASSERT_TRUE(source != nullptr && frozen_hosts.insert(source).second);
    for (SimulatedHost* host : {source, target}) {
      if (host == target && !GetParam().is_target_frozen) continue;
      isolate_from_controllers(*cluster->find_server(*host));
      host->freeze();
    }
  }
  for (int count = 0; count < GetParam().leader_change_count; ++count) {
    SimulatedController& leader = *cluster->find_leader();
    leader.kill();
    cluster->run_for(6s);
    leader.start();
  }
  cluster->run_for(5s);
  const uint64_t initial_bytes = cluster->get_fill_bytes();
  cluster->run_for(10s);
  const uint64_t sent_bytes = cluster->get_fill_bytes() - initial_bytes;
  if (GetParam().is_target_frozen && GetParam().leader_change_count > 0) {
    EXPECT_GT(sent_bytes, 77 * kZoneBudget / 10);
    check_known_miss(8 * kZoneBudget, sent_bytes, /*max_ratio=*/2,
                     "these slow flows use 78 to 85% of the budget, depending on the seed");
  } else {
    EXPECT_GT(sent_bytes, 8 * kZoneBudget);
  }
  for (const SimulatedServer& server : cluster->get_servers()) server.get_host().resume();
  cluster->run_for(5s);
}

TEST_F(FillBudgetTest, OneBlockFillsStayWithinTheBudget) {
  drain_all_zones(16 * kKiB, 300, [&](VolumeId id) { ASSERT_TRUE(cluster->write_blocks(id, 0)); });
}

}  // namespace
}  // namespace buddy
