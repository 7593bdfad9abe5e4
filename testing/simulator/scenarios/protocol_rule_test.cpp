// Counterexamples to simpler versions of the protocol. A seeded bug removes the rule that each one
// needs.

#include <gmock/gmock.h>

#include "rpc/control.pb.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

class ProtocolRuleTest : public ScenarioTest {
 protected:
  // Leaves three servers: a complete pair, and one whose release is stuck in the network. The
  // controller still hears that one.
  SimulatedServer& delay_release() {
    ClusterOptions options = make_options(900, /*server_count=*/3);
    options.settings.set_server_bytes_per_second(100 * kMiB);
    start_cluster(options);
    SimulatedServer& released = replace_buddy();
    get_network().heal_partitions();
    EXPECT_TRUE(cluster->run_until_step(ProtocolStep::kRelease));
    get_network().block_link(cluster->find_leader()->get_host(), released.get_host());
    return released;
  }

  // Leaves an acknowledged write of block 5 in the buddy's tail, above its watermark.
  void leave_write_in_buddy_tail() {
    ASSERT_TRUE(cluster->write_blocks(volume, 5));
    cluster->isolate_process(get_buddy());
    ASSERT_TRUE(cluster->write_blocks(volume, 6));
  }

  // Leaves a write of block 3 that has timed out at the client and is still in flight.
  void delay_write_in_network() {
    get_network().set_max_retransmission_timeout(20s);
    get_network().block_link(get_client().get_host(), old_primary->get_host());
    submit_write(3);
    cluster->run_for(7s);
    get_network().heal_partitions();
  }
};

TEST_F(ProtocolRuleTest, DelayedReleaseDoesNotDeleteMember) {
  SimulatedServer& released = delay_release();
  cluster->crash_server(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  ASSERT_TRUE(is_member(released));
  get_network().heal_partitions();
  cluster->run_for(1s);
  cluster->check_all_copies();
  expect_convergence();
}

TEST_F(ProtocolRuleTest, DelayedReleaseDoesNotDeletePreCopy) {
  SimulatedServer& released = delay_release();
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillData));
  isolate_from_controllers(*old_primary);
  ASSERT_TRUE(cluster->run_until([&] { return !find_copy(released)->coverage.empty(); }));
  get_network().unblock_link(cluster->find_leader()->get_host(), released.get_host());
  cluster->run_for(500ms);
  cluster->check_all_copies();
  expect_convergence();
}

TEST_F(ProtocolRuleTest, FillResultAfterReleaseOfItsTargetRecordsNothing) {
  start_cluster(make_options(900, /*server_count=*/3));
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillResult));
  SimulatedServer& target = cluster->get_server(cluster->get_volume(volume).copies.back().disk);
  get_network().block_link(target.get_host(), cluster->find_leader()->get_host());
  ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_ACTIVE));
  ASSERT_TRUE(cluster->run_until([&] { return find_copy(target) == nullptr; }));
  expect_convergence();
  EXPECT_TRUE(is_member(*old_buddy));
}

TEST_F(ProtocolRuleTest, ReleasedCopyKeepsReleaseNumberAsPromise) {
  start_cluster();
  const SimulatedServer& released = replace_buddy();
  expect_convergence();
  EXPECT_GT(released.list_stores().front()->find_copy(volume)->promise, get_epoch());
}

TEST_F(ProtocolRuleTest, SourceRefusesDelayedFillOrderBelowItsPromise) {
  start_cluster();
  bool has_refused = false;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type != FrameType::kServerMessage) return;
    const auto message = frame.decode_message<proto::ServerMessage>();
    has_refused |= std::ranges::any_of(message.fill_reports(), &proto::FillReport::has_failed);
  });
  cluster->get_administrator().submit_request(
      make_mode_request(old_buddy->get_name(), proto::MODE_DRAINING));
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kFillOrder));
  get_network().block_link(cluster->find_leader()->get_host(), old_primary->get_host());
  partition_processes(get_client(), *old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  expect_convergence();
  EXPECT_TRUE(has_refused);
}

TEST_F(ProtocolRuleTest, CopyFromUncommittedPrepareIsReleased) {
  start_cluster();
  cluster->isolate_process(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepareReply));
  cluster->crash_server(*old_primary);
  expect_convergence();
}

TEST_F(ProtocolRuleTest, PrepareKeepsAcknowledgedTailOfRetainedCopy) {
  start_cluster();
  leave_write_in_buddy_tail();
  expect_convergence();
  EXPECT_TRUE(is_member(*old_buddy));
}

TEST_F(ProtocolRuleTest, FillIncludesAcknowledgedTailOfRetainedSource) {
  start_cluster();
  // The oldest copy becomes the target, so the second is a source without ever being prepared.
  replace_buddy();
  leave_write_in_buddy_tail();
  cluster->wipe_server(*old_primary);

  expect_convergence();
}

TEST_F(ProtocolRuleTest, SecondPrepareLowersWatermarkOfCandidate) {
  start_cluster(make_options(900, /*server_count=*/3));
  isolate_from_controllers(*old_buddy);
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  // The primary's watermark includes that write, and the buddy's does not.
  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepareReply));
  cluster->crash_server(*old_primary);
  get_network().heal_partitions();
  ASSERT_TRUE(cluster->write_blocks(volume, 6));
  cluster->check_all_copies();
  expect_convergence();
}

TEST_F(ProtocolRuleTest, DuplicatePrepareChangesNothing) {
  start_cluster();
  cluster->isolate_process(*old_buddy);
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepareReply));
  get_network().reset_connections(old_primary->get_host());
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepare));
  ASSERT_TRUE(cluster->write_blocks(volume, 4));
  expect_convergence();
}

TEST_F(ProtocolRuleTest, DelayedWriteDoesNotRevertLaterWriteInSameEpoch) {
  start_cluster();
  partition_processes(get_client(), *old_buddy);
  const Epoch epoch = get_epoch();
  delay_write_in_network();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  cluster->run_for(20s);
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(ProtocolRuleTest, DelayedWriteDoesNotRevertLaterWriteAfterPrimaryReturns) {
  start_cluster();
  delay_write_in_network();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  ASSERT_EQ(&get_primary(), old_buddy);
  old_buddy->shut_down();
  cluster->run_for(20s);
  ASSERT_EQ(&get_primary(), old_primary);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(ProtocolRuleTest, PartialWriteAndZeroingSurviveOnBuddyThatJoinedEmpty) {
  start_cluster();
  SimulatedServer& new_buddy = replace_buddy();
  ASSERT_TRUE(cluster->execute_io(volume, Kind::kWrite, 8 * kSectorsPerBlock + 1, 1));
  ASSERT_TRUE(cluster->execute_io(volume, Kind::kZero, 9 * kSectorsPerBlock, kSectorsPerBlock));
  cluster->run_for(2s);
  cluster->wipe_server(*old_primary);
  expect_convergence();
  cluster->crash_server(new_buddy);
  EXPECT_TRUE(cluster->read_written_blocks(volume));
}

TEST_F(ProtocolRuleTest, BuddyThatJoinedLaterRejectsFencedClient) {
  start_cluster(make_options(kShortWaitSeconds));
  ASSERT_TRUE(cluster->attach_volume(volume, /*client_index=*/1));
  cluster->isolate_process(*old_buddy);
  cluster->run_for(2s);
  ASSERT_TRUE(wait_until_synchronized());
  cluster->crash_server(*old_primary);
  const Result<> result = cluster->write_blocks(volume, 3);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFenced);
  EXPECT_TRUE(cluster->read_written_blocks(volume, /*client_index=*/1));
}

TEST_F(ProtocolRuleTest, QueuedReadOfFencedClientReturnsNoLaterWrite) {
  start_cluster();
  set_disk_conditions(*old_primary, {.operations_per_second = 2000});
  std::vector<Result<>> results;
  constexpr size_t kReadCount = 256;
  for (size_t count = 0; count < kReadCount; ++count) {
    get_client().submit_request(volume, Kind::kRead, 0, kSectorsPerBlock,
                                [&](const Result<>& result) { results.push_back(result); });
  }
  ASSERT_TRUE(cluster->run_until([&] { return !results.empty(); }));
  ASSERT_TRUE(cluster->execute_io(volume, Kind::kWrite, 0, kSectorsPerBlock, /*client_index=*/1));
  ASSERT_TRUE(cluster->run_until([&] { return results.size() == kReadCount; }));
  ASSERT_FALSE(results.back());
  EXPECT_EQ(results.back().error().code, ErrorCode::kFenced);
}

TEST_F(ProtocolRuleTest, SecondClientIsRefusedUntilFirstIsGone) {
  start_cluster();
  const Result<> result = cluster->attach_volume(volume, /*client_index=*/1, /*is_forced=*/false);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kAttachedElsewhere);
  get_client().lose_power();
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->attach_volume(volume, /*client_index=*/1, /*is_forced=*/false));
}

TEST_F(ProtocolRuleTest, NoEpochIsIssuedWhileCommitIsInControlLog) {
  start_cluster();
  // Each member reaches a different candidate.
  const SimulatedServer* member = old_primary;
  for (const SimulatedServer& server : cluster->get_servers()) {
    if (!is_member(server)) partition_processes(*std::exchange(member, old_buddy), server);
  }
  cluster->run_for(1s);
  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kCommitRequest));
  SimulatedLog& log = cluster->get_log();
  log.set_conditions({.error_probability = 1, .late_apply_probability = 0});
  cluster->run_for(2s);
  log.set_conditions({.minimum_latency = 60ms, .maximum_latency = 60ms});
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster->write_blocks(volume, 4));
    cluster->run_for(10ms);
  }
  log.set_conditions({});
  expect_convergence();
}

TEST_F(ProtocolRuleTest, DeposedPrimaryServesNothingOverLinkThatStaysUp) {
  start_cluster();
  // The buddy replaces a primary that is stopping, and only its Leave tells the primary so.
  isolate_from_controllers(*old_primary);
  get_network().block_link(cluster->find_leader()->get_host(), get_client().get_host());
  set_disk_conditions(*old_primary, {.is_hung = true});
  submit_write(3);
  ASSERT_TRUE(cluster->run_until([&] { return &get_primary() == old_buddy; }));
  set_disk_conditions(*old_primary, {});
  submit_request(Kind::kRead, 4);
  cluster->run_for(2s);
  expect_convergence();
}

TEST_F(ProtocolRuleTest, DelayedBuddyReplyDoesNotLetDeposedPrimaryAcknowledge) {
  start_cluster();
  isolate_from_controllers(*old_primary);
  isolate_from_controllers(get_client());
  submit_write(3);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kAppendReply));
  old_primary->get_host().pause();
  cluster->run_for(1ms);
  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->run_until([&] { return &get_primary() == old_buddy; }));
  old_primary->get_host().resume();
  cluster->run_for(1s);
  expect_convergence();
}

TEST_F(ProtocolRuleTest, PrimaryWhoseClockWasFrozenServesNoStaleRead) {
  start_cluster();
  ASSERT_TRUE(cluster->write_blocks(volume, 3));
  // The primary and its client share a hypervisor, and neither learns what happens meanwhile.
  cluster->isolate_process(*old_primary);
  cluster->isolate_process(get_client());
  for (SimulatedHost* host : {&old_primary->get_host(), &get_client().get_host()}) host->freeze();
  ASSERT_TRUE(cluster->run_until([&] { return &get_primary() == old_buddy; }));
  ASSERT_TRUE(cluster->attach_volume(volume, /*client_index=*/1));
  bool is_written = false;
  get_client(1).submit_request(volume, Kind::kWrite, 3 * kSectorsPerBlock, kSectorsPerBlock,
                               [&](const Result<>& result) { is_written = result.has_value(); });
  ASSERT_TRUE(cluster->run_until([&] { return is_written; }));

  for (int count = 0; count < 2; ++count) {
    get_network().unblock_link(old_primary->get_host(), get_client().get_host());
    get_network().unblock_link(get_client().get_host(), old_primary->get_host());
  }
  for (SimulatedHost* host : {&old_primary->get_host(), &get_client().get_host()}) host->resume();
  EXPECT_FALSE(cluster->execute_io(volume, Kind::kRead, 3 * kSectorsPerBlock, kSectorsPerBlock));
  expect_convergence();
}

TEST_F(ProtocolRuleTest, ProposerDoesNotResumeItsEpochWhenLinkHeals) {
  start_cluster();
  partition_processes(*old_primary, *old_buddy);
  isolate_from_controllers(*old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kCommitRequest));
  const SimulatedHost& leader = cluster->find_leader()->get_host();
  get_network().block_link(old_primary->get_host(), leader);
  get_network().unblock_link(old_primary->get_host(), old_buddy->get_host());
  get_network().unblock_link(old_buddy->get_host(), old_primary->get_host());
  submit_write(3);
  cluster->run_for(1500ms);
  expect_convergence();
}

TEST_F(ProtocolRuleTest, FillOrderEndsProposalOfReplacedMember) {
  start_cluster(make_options(kShortWaitSeconds));
  isolate_from_controllers(*old_primary);
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  // The primary's watermark includes that write, and the buddy's does not.
  partition_processes(*old_primary, *old_buddy);
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kGrant));
  set_disk_conditions(*old_buddy, {.is_hung = true, .are_reads_exempt = true});
  ASSERT_TRUE(cluster->run_until_step(ProtocolStep::kPrepareReply));
  cluster->run_for(10ms);
  get_network().heal_partitions();
  cluster->isolate_process(*old_buddy);
  get_network().reset_connections(old_buddy->get_host());
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(*old_buddy); }));
  get_network().heal_partitions();
  isolate_from_controllers(*old_primary);
  const CopyState& copy = *old_buddy->list_stores().front()->find_copy(volume);
  const Sequence start_sequence = copy.watermark;
  ASSERT_TRUE(cluster->run_until([&] { return copy.watermark > start_sequence; }));
  set_disk_conditions(*old_buddy, {});
  expect_convergence();
}

TEST_F(ProtocolRuleTest, RollbackOfRecordedFillIsDetected) {
  start_cluster(make_options(kShortWaitSeconds));
  SimulatedServer& target = replace_buddy();
  const DiskId disk = cluster->get_volume(volume).buddy;
  // Only the last chunk is rolled back, which no heartbeat has reported yet.
  SimulatedDisk::Snapshot snapshot;
  cluster->get_frame_monitor().add_observer([&](const ObservedFrame& frame) {
    if (frame.type == FrameType::kFillData) snapshot = target.get_host().get_disk().take_snapshot();
  });
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_volume(volume).is_complete(disk); }));
  cluster->roll_back_server(target, snapshot);
  // The next leader knows only what is in the log.
  for (SimulatedController& controller : cluster->get_controllers()) controller.kill();
  expect_convergence();
  EXPECT_TRUE(cluster->get_state().disks.find(disk)->is_lost);
}

TEST_F(ProtocolRuleTest, RetainedCopyWhoseLogEndsBelowKeepThroughIsRetired) {
  start_cluster();
  const DiskId disk = cluster->get_volume(volume).buddy;
  cluster->run_for(1s);
  const auto snapshot = old_buddy->get_host().get_disk().take_snapshot();
  cluster->isolate_process(*old_buddy);
  get_network().unblock_link(old_primary->get_host(), old_buddy->get_host());
  get_network().unblock_link(old_buddy->get_host(), old_primary->get_host());
  ASSERT_TRUE(cluster->write_blocks(volume, 5));
  cluster->roll_back_server(*old_buddy, snapshot);
  ASSERT_TRUE(cluster->write_blocks(volume, 6));
  expect_convergence();
  EXPECT_TRUE(cluster->get_state().disks.find(disk)->is_lost);
  EXPECT_THAT(old_buddy->get_host().get_disk().take_snapshot(),
              testing::Contains(testing::Key(testing::HasSubstr(".quarantined-"))));
}

TEST_F(ProtocolRuleTest, RolledBackPrimaryPairsOnlyWithItsBuddy) {
  for (const bool is_buddy_reachable : {true, false}) {
    start_cluster();
    cluster->run_for(1s);
    const auto snapshot = old_primary->get_host().get_disk().take_snapshot();
    isolate_from_controllers(*old_primary);
    ASSERT_TRUE(cluster->write_blocks(volume, 5));
    cluster->roll_back_server(*old_primary, snapshot);
    get_network().heal_partitions();
    if (is_buddy_reachable) {
      isolate_from_controllers(*old_buddy);
    } else {
      cluster->isolate_process(*old_buddy);
    }
    old_primary->start();
    EXPECT_FALSE(cluster->read_written_blocks(volume));
    expect_convergence();
  }
}

TEST_F(ProtocolRuleTest, WriteWaitsForTheDiskOfEachMember) {
  constexpr Duration kDiskLatency = 50ms;
  for (const bool is_primary_slow : {false, true}) {
    start_cluster();
    set_disk_conditions(is_primary_slow ? *old_primary : *old_buddy,
                        {.minimum_latency = kDiskLatency, .maximum_latency = kDiskLatency});
    EXPECT_GE(measure_write(3), kDiskLatency);
  }
}

TEST_F(ProtocolRuleTest, ReadWaitsForOverlappingUncommittedWrite) {
  ClusterOptions options = make_options();
  options.io_timeout = 500ms;
  start_cluster(options);
  set_disk_conditions(*old_buddy, {.is_hung = true});
  ASSERT_FALSE(cluster->write_blocks(volume, 3));
  submit_request(Kind::kRead, 3);
  cluster->run_for(100ms);
  set_disk_conditions(*old_buddy, {});
  expect_convergence();
}

}  // namespace
}  // namespace buddy
