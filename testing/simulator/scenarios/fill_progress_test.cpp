// A fill makes progress exactly when its target stores frames, however slowly.

#include <set>

#include <gmock/gmock.h>

#include "rpc/fill_messages.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class FillProgressTest : public ScenarioTest {
 protected:
  static constexpr LinkConditions kSmallPacketsOnly{.max_segment_bytes = 1500};

  // Returns when the next fill's FillOpen has been sent.
  void wait_for_fill() {
    cluster->get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      const auto open = frame.decode_header<FillOpen>();
      if (!open) return;
      fill_numbers.insert(open->number);
      source_host = &frame.stream.source;
      target = &cluster->get_server(open->target);
    });
    ASSERT_TRUE(cluster->run_until([this] { return target != nullptr; }));
  }

  void start_drain() {
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
    wait_for_fill();
  }

  void set_links_to_target(const LinkConditions& conditions) {
    cluster->record_fault("link_conditions", target->get_name());
    for (const SimulatedServer& server : cluster->get_servers())
      get_network().get_link(server.get_host(), target->get_host()).conditions = conditions;
  }

  // The controller has neither ordered the fill again nor reported it.
  void expect_working_fill() {
    EXPECT_EQ(fill_numbers.size(), 1U);
    EXPECT_EQ(get_finding("recovery_stuck"), "");
  }

  std::set<Epoch> fill_numbers;
  // Of the latest fill.
  SimulatedHost* source_host = nullptr;
  SimulatedServer* target = nullptr;
};

TEST_F(FillProgressTest, DrainReplacesTargetThatReceivesNoLargePackets) {
  start_cluster(make_options(900, /*server_count=*/6));
  ASSERT_NO_FATAL_FAILURE(start_drain());
  const SimulatedServer& first_target = *target;
  set_links_to_target(kSmallPacketsOnly);
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(*old_buddy) == nullptr; }, 3min));
  EXPECT_FALSE(is_member(first_target));
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(FillProgressTest, RebuildIsReportedWhileItsTargetReceivesNoLargePackets) {
  start_cluster(make_options(kShortWaitSeconds));
  replace_buddy();
  ASSERT_NO_FATAL_FAILURE(wait_for_fill());
  set_links_to_target(kSmallPacketsOnly);
  cluster->run_for(10s);
  for (int second = 0; second < 90; ++second) {
    ASSERT_THAT(get_finding("recovery_stuck"), testing::HasSubstr(target->get_name()));
    cluster->run_for(1s);
  }
  set_links_to_target({});
  expect_convergence();
}

TEST_F(FillProgressTest, FillWithLowBudgetIsNotStalled) {
  ClusterOptions options = make_options();
  options.settings.set_server_bytes_per_second(16 * kKiB);
  start_cluster(options);
  ASSERT_NO_FATAL_FAILURE(start_drain());
  cluster->run_for(50s);
  expect_working_fill();
}

TEST_F(FillProgressTest, FillOnSlowLinkIsNotStalled) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(start_drain());
  set_links_to_target({.bytes_per_second = 4 * kKiB});
  cluster->run_for(2min);
  expect_working_fill();
}

TEST_F(FillProgressTest, StoredFramesCountAlthoughTheirRepliesAreLost) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(start_drain());
  set_disk_conditions(*target, {50ms, 50ms});
  for (int connection_count = 0; connection_count < 60; ++connection_count) {
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillData));
    // The frame has arrived, and is not durable yet.
    cluster->run_for(10ms);
    get_network().reset_connections(*source_host, &target->get_host());
  }
  expect_working_fill();
}

}  // namespace
}  // namespace buddy
