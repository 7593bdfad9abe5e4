// Recovery never stops a serving volume, and a complete copy serves without waiting for a fill.

#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

class ServiceRestorationTest : public ScenarioTest {
 protected:
  // With re-copy paused, any stall that waits for a fill exceeds the bound. Returns when old_buddy
  // is back with a gap, and is held down.
  void start_cluster_with_returned_buddy() {
    ClusterOptions options = make_options(900, /*server_count=*/3);
    options.settings.set_server_bytes_per_second(0);
    options.settings.set_hold_down_seconds(5);
    start_cluster(options);
    replace_buddy();
    ASSERT_TRUE(cluster->write_blocks(volume, 10, 20));
    cluster->run_for(10s);
    get_network().heal_partitions();
    cluster->run_for(2s);
    ASSERT_FALSE(is_member(*old_buddy));
  }

  // old_buddy is a member again, and old_primary is lost with a write in flight.
  void kill_primary_during_replay() {
    start_cluster_with_returned_buddy();
    ASSERT_TRUE(cluster->run_until([&] { return is_member(*old_buddy); }));
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
    submit_write(5);
    ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppendReply));
    cluster->crash_server(*old_primary);
    ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_primary); }));
  }

  void expect_service_without_fill() {
    EXPECT_LT(measure_write(6), StallChecker::kStallBound);
    EXPECT_TRUE(cluster->read_written_blocks(volume));
    EXPECT_EQ(&get_primary(), old_primary);
    EXPECT_EQ(cluster->get_fill_bytes(), 0U);
  }
};

TEST_F(ServiceRestorationTest, PrimaryWithoutControllersKeepsServingBesideAReturnedCopy) {
  start_cluster_with_returned_buddy();
  const Epoch epoch = get_epoch();
  isolate_from_controllers(*old_primary);
  cluster->run_for(10s);
  EXPECT_EQ(get_epoch(), epoch);
  expect_service_without_fill();
}

TEST_F(ServiceRestorationTest, ClientOfAnUnavailableVolumeRepeatsOneWriteAtATime) {
  kill_primary_during_replay();
  for (uint64_t block = 0; block < 64; ++block) submit_write(100 + 2 * block);
  cluster->run_for(1s);
  const auto sent_bytes = std::make_shared<uint64_t>(0);
  cluster->get_frame_monitor().add_observer([sent_bytes](const ObservedFrame& frame) {
    if (frame.decode_header<ClientRequest>()) *sent_bytes += frame.payload.size();
  });
  cluster->run_for(2s);
  const auto& submission_times = get_client().get_attachments().at(volume).submission_times;
  ASSERT_GE(submission_times.size(), 64U);
  EXPECT_GT(*sent_bytes, 0U);
  EXPECT_LE(*sent_bytes, 20 * kBlockBytes);
  ASSERT_TRUE(cluster->execute_request(make_budget_request(100 * kMiB)));
  EXPECT_TRUE(cluster->run_until([&] { return submission_times.size() < 64; }));
  EXPECT_TRUE(cluster->run_until([&] { return submission_times.empty(); }, 100ms));
}

TEST_F(ServiceRestorationTest, PrimaryThatRegistersLateWithANewLeaderKeepsServing) {
  start_cluster_with_returned_buddy();
  cluster->record_fault("kill", "leader");
  cluster->find_leader()->kill();
  isolate_from_controllers(*old_primary);
  ASSERT_TRUE(cluster->run_until([&] { return cluster->find_leader() != nullptr; }));
  cluster->run_for(300ms);
  get_network().heal_partitions();
  cluster->run_for(10s);
  expect_service_without_fill();
}

TEST_F(ServiceRestorationTest, PrimaryThatRestartsDuringAReplayServesAgain) {
  kill_primary_during_replay();
  cluster->run_for(1s);
  old_primary->start();
  expect_service_without_fill();
}

TEST_F(ServiceRestorationTest, ReplacedPrimaryStaysCompleteThroughFurtherConfigurations) {
  kill_primary_during_replay();
  const Sequence start_sequence = cluster->get_volume(volume).start_sequence;
  const Epoch epoch = get_epoch();
  cluster->run_for(1s);
  SimulatedServer& buddy = get_buddy();
  cluster->crash_server(buddy);
  buddy.start();
  ASSERT_TRUE(cluster->run_until([&] { return get_epoch() != epoch; }));
  EXPECT_EQ(cluster->get_volume(volume).start_sequence, start_sequence);
  old_primary->start();
  expect_service_without_fill();
}

// Without a log entry, an empty buddy is complete as soon as it joins.
TEST_F(ScenarioTest, FailoverOfUnwrittenVolumesReservesWithinTheCapacity) {
  cluster.emplace(ClusterOptions{.server_count = 3, .capacity_bytes = 128 * kMiB});
  for (int count = 0; count < 9; ++count) cluster->create_volume(10 * kMiB);
  const ClusterState& state = cluster->get_state();
  uint64_t max_reserved_bytes = 0;
  cluster->add_state_observer([&] {
    for (const Disk* disk : state.disks_by_index) {
      max_reserved_bytes = std::max(max_reserved_bytes, disk->reserved_bytes);
    }
  });
  SimulatedServer& absent = cluster->get_servers().front();
  cluster->isolate_process(absent);
  cluster->run_for(10s);
  for (const auto& [id, record] : state.volumes) {
    volume = id;
    EXPECT_FALSE(is_member(absent));
  }
  EXPECT_TRUE(cluster->write_blocks(volume, 0));

  get_network().heal_partitions();
  cluster->run_for(30s);
  expect_convergence();
  EXPECT_LE(max_reserved_bytes, state.disks_by_index.front()->capacity_bytes * 9 / 10);
  for (const auto& [id, record] : state.volumes) {
    EXPECT_TRUE(std::ranges::all_of(record.copies, &Copy::is_reserved));
  }
}

}  // namespace
}  // namespace buddy
