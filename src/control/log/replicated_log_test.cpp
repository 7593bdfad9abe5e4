#include <gtest/gtest.h>

#include "control/state/snapshot.h"
#include "control/state/view_codec.h"
#include "control/testing/fake_cluster.h"

namespace buddy::control_testing {
namespace {

class ReplicatedLogTest : public testing::Test, public FakeCluster {
 protected:
  void restart_controllers() {
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
  }
};

// Everything that the volumes and the disks consist of, derived fields included.
std::string describe_state(const ClusterState& state) {
  std::string text = encode_cluster(state).DebugString();
  for (const proto::LogEntry& entry : encode_fleet(state)) text += entry.DebugString();
  for (const auto& [id, volume] : state.volumes) text += encode_volume(state, volume).DebugString();
  for (const Disk* disk : state.disks_by_index) {
    text +=
        fmt::format("{} {} {}\n", disk->volumes.size(), disk->reserved_bytes, disk->primary_count);
  }
  return text;
}

TEST_F(ReplicatedLogTest, StandbyTakesOverAndKnowsLiveServers) {
  const uint64_t term = get_state().term;
  servers.front().heartbeat.set_lacks_leader(true);
  world.get_network().isolate_host(*controller_hosts[get_leader()]);
  log.set_reachable(*controller_hosts[get_leader()], false);
  const uint32_t old_leader = get_leader();
  ASSERT_TRUE(world.run_until([&] { return get_state().term > term; }, 750ms));
  EXPECT_EQ(call("get_status <>").status().fleet().up_server_count(), 6U);
  wait_until([&] { return !controllers[old_leader]->is_leader(); });
}

TEST_F(ReplicatedLogTest, StandbyReplacesLeaderThatServersCannotReach) {
  const uint32_t old_leader = get_leader();
  for (FakeServer& server : servers) {
    world.get_network().partition_hosts(server.host, *controller_hosts[old_leader]);
  }
  wait_until([&] { return find_leader().value_or(old_leader) != old_leader; }, 4s);
  const uint64_t term = get_state().term;
  world.run_for(20s);
  EXPECT_EQ(get_state().term, term);
}

TEST_F(ReplicatedLogTest, LeaderAppendsRarelyUntilAServerNeedsIt) {
  const auto count_appends = [&] {
    world.run_for(1s);
    const uint64_t first_index = log.get_state().head.last_index;
    world.run_for(30s);
    return static_cast<double>(log.get_state().head.last_index - first_index);
  };
  const uint64_t term = get_state().term;
  EXPECT_NEAR(count_appends(), 100, 2);
  servers.front().heartbeat.set_lacks_leader(true);
  EXPECT_NEAR(count_appends(), 300, 2);
  EXPECT_EQ(get_state().term, term);
}

// Three quarters of the calls fail, so a leader sometimes steps down by chance, and the result of a
// single run depends on the random sequence.
TEST(SlowLogTest, CausesFewTakeovers) {
  constexpr uint64_t kRunCount = 20;
  uint64_t term_sum = 0;
  for (uint64_t run = 0; run < kRunCount; ++run) {
    FakeCluster cluster;
    cluster.world.run_for(37ms * run);
    cluster.log.set_conditions({.minimum_latency = 200ms, .maximum_latency = 700ms});
    cluster.world.run_for(120s);
    term_sum += cluster.log.get_state().head.term;
  }
  EXPECT_LE(term_sum, 5 * kRunCount);
}

TEST_F(ReplicatedLogTest, TakeoversEndWhenEveryNewLeaderIsOverloadedAtFirst) {
  for (bool has_changed = true; has_changed;) {
    const uint64_t term = get_state().term;
    ASSERT_LT(term, 20U);
    world.occupy_group(controller_hosts[get_leader()]->get_event_group(), 4s);
    const auto has_new_leader = [&] { return find_leader() && get_state().term > term; };
    has_changed = world.run_until(has_new_leader, 10s);
  }
}

TEST_F(ReplicatedLogTest, AppendsOfUnknownOutcomeApplyOnce) {
  log.set_conditions({.error_probability = 0.2});
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(create_volumes(fmt::format("v{}-", index), 2).error_message(), "");
  }
  log.set_conditions({});
  world.run_for(3s);
  EXPECT_EQ(get_state().volumes.size(), 40U);
  for (const auto& controller : controllers) {
    EXPECT_EQ(describe_state(controller->get_state()), describe_state(get_state()));
  }
}

TEST_F(ReplicatedLogTest, SnapshotTakenDuringChangesRebuildsSameState) {
  options.snapshot_interval_records = 3;
  restart_controllers();
  ASSERT_EQ(create_volumes("v", 2500).error_message(), "");
  // Each resize changes a volume that a running snapshot reaches last.
  for (uint64_t size_gib = 2; size_gib < 12; ++size_gib) {
    call("resize_volume <name: 'v2499' size_bytes: {}>", size_gib * kGiB);
    call("delete_volume <name: 'v{}'>", 2400 + size_gib);
  }
  const std::string expected = describe_state(get_state());
  ASSERT_GT(log.get_state().snapshot.index, 0U);
  restart_controllers();
  wait_until([&] { return find_leader().has_value(); });
  EXPECT_EQ(describe_state(get_state()), expected);
}

TEST_F(ReplicatedLogTest, SnapshotHoldsStateAsOfItsStart) {
  ASSERT_EQ(create_volumes("v", 2).error_message(), "");
  StateMachine machine = load_snapshot(call("read_backup <>").backup_chunk().data()).value();
  const std::string expected = describe_state(machine.get_state());
  SnapshotWriter writer(machine.get_state());
  machine.set_volume_observer([&](const Volume& volume) { writer.preserve_volume(volume); });
  ASSERT_TRUE(machine.apply_snapshot_record(parse_message<proto::LogRecord>(
      "format_version: 1 entries <delete_volume: 1> entries <lose_disk: {}> "
      "entries <put_volume <id: 3 buddy: 1>>",
      get_volume("v1").buddy)));
  const std::string data = writer.write_slice().value_or("");
  EXPECT_EQ(describe_state(load_snapshot(data).value().get_state()), expected);
  for (size_t offset = 0; offset < data.size(); offset += 7) {
    std::string damaged = data;
    damaged[offset] ^= 1;
    EXPECT_FALSE(load_snapshot(damaged)) << offset;
    EXPECT_FALSE(load_snapshot(data.substr(0, offset))) << offset;
  }
}

TEST_F(ReplicatedLogTest, RestartedControllersRefuseRolledBackLog) {
  const SimulatedLog::State old_state = log.get_state();
  create_volumes("v", 1);
  world.run_for(2s);
  for (FakeServer& server : servers) server.stop();
  log.restore_state(old_state);
  restart_controllers();
  EXPECT_FALSE(world.run_until([&] { return find_leader().has_value(); }, 10s));
}

TEST_F(ReplicatedLogTest, RestartedControllersRefuseLongerForkOfSameTerm) {
  for (FakeServer& server : servers) server.stop();
  const SimulatedLog::State common_state = log.get_state();
  const auto extend_log = [&](const std::string& position_path, Duration duration) {
    for (auto& controller : controllers) controller.reset();
    world.run_for(2s);
    log.restore_state(common_state);
    options.position_path = position_path;
    restart_controllers();
    world.run_for(duration);
    return log.get_state().head;
  };
  const LogHead seen_head = extend_log("position", 3s);
  const LogHead forked_head = extend_log("empty", 10s);
  ASSERT_GT(seen_head.term, common_state.head.term);
  ASSERT_EQ(forked_head.term, seen_head.term);
  ASSERT_GT(forked_head.last_index, seen_head.last_index);

  options.position_path = "position";
  restart_controllers();
  EXPECT_FALSE(world.run_until([&] { return find_leader().has_value(); }, 10s));
}

TEST_F(ReplicatedLogTest, ServersExposeRolledBackLogToControllersWithEmptyDisks) {
  const SimulatedLog::State old_state = log.get_state();
  create_volumes("v", 1);
  world.run_for(10ms);
  log.restore_state(old_state);
  options.position_path = "empty";
  restart_controllers();
  world.run_for(10s);
  EXPECT_FALSE(find_leader().has_value());
}

class RestoreTest : public testing::Test, public SingleVolumeCluster {
 protected:
  void restore_backup() {
    world.run_for(10ms);
    log.restore_state({});
    options.is_restore_mode = true;
    for (uint32_t index = 0; index < controllers.size(); ++index) start_controller_at(index);
    proto::AdminRequest request;
    *request.mutable_restore_backup() = backup_;
    ASSERT_EQ(call(request).error_message(), "");
    world.run_for(2s);
  }

  // Reports the copy, with the server's last view if `has_view`.
  void report_copy(FakeServer& server, uint64_t volume, uint64_t promise, bool has_view) {
    proto::CopyReport report;
    if (has_view) report.set_stored_view(server.views.at(volume).SerializeAsString());
    send(server, "copy_reports <volume: {} promise: {} last_sequence: 950 {}>", volume, promise,
         report.ShortDebugString());
  }

  // Reports a copy without a view that has accepted a prepare above `epoch`. Its log ends at 950.
  void report_prepared_copy(FakeServer& server, uint64_t epoch, Sequence skipped_through) {
    send(server,
         "copy_reports <volume: 1 promise: {} last_sequence: 950 {} "
         "missing_ranges <after: 950 through: {}>>",
         epoch + 1,
         skipped_through == 0 ? "" : fmt::format("missing_ranges <through: {}>", skipped_through),
         kMaxSequence);
  }

  void finish_reports() {
    for (const Disk* disk : get_state().disks_by_index) {
      send(get_server(disk->id), "has_all_copy_reports: true");
    }
    world.run_for(1s);
  }

  // Returns the error message, or an empty string on success.
  std::string confirm_volume(bool is_forced) {
    proto::AdminRequest request;
    request.mutable_confirm_volume()->set_name(get_volume().name);
    request.mutable_confirm_volume()->set_is_forced(is_forced);
    return call(request).error_message();
  }

  proto::BackupChunk backup_ = call("read_backup <>").backup_chunk();
};

TEST_F(RestoreTest, ConfirmsUnchangedVolumeAndContinuesAboveEveryTerm) {
  replace_leader();
  const uint64_t term = get_state().term;
  restore_backup();
  EXPECT_GT(get_state().term, term);
  report_copy(primary, 1, to_integer(get_volume().epoch), false);
  EXPECT_EQ(request_grant(primary).epoch(), 0U);
  report_copy(buddy, 1, to_integer(get_volume().epoch), false);
  EXPECT_GT(get_term(Epoch{request_grant(primary).epoch()}), term);
}

TEST_F(RestoreTest, DoesNotPromoteMemberThatWasReplacedAfterBackup) {
  const uint64_t old_epoch = to_integer(get_volume().epoch);
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t new_epoch = to_integer(get_volume().epoch);
  restore_backup();
  buddy.start();
  world.run_for(100ms);
  report_copy(buddy, 1, old_epoch, true);
  report_copy(primary, 1, new_epoch, true);
  EXPECT_EQ(request_grant(buddy).epoch(), 0U);

  report_copy(new_buddy, 1, new_epoch, false);
  EXPECT_EQ(get_volume().epoch, Epoch{new_epoch});
  EXPECT_TRUE(get_volume().is_complete(primary.get_disk()));
  EXPECT_FALSE(get_volume().is_complete(new_buddy.get_disk()));
  report_copy(buddy, 1, old_epoch, true);
  EXPECT_EQ(buddy.received.releases_size(), 0);
}

TEST_F(RestoreTest, MemberWithLaterPromiseAndNoViewNeedsItsLogAllReportsAndForce) {
  const uint64_t old_epoch = to_integer(get_volume().epoch);
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  report_copy(primary, 1, epoch, true);
  report_copy(buddy, 1, old_epoch, true);
  report_prepared_copy(new_buddy, epoch, 900);
  EXPECT_NE(confirm_volume(true), "");
  finish_reports();
  EXPECT_NE(confirm_volume(false).find("pass --force"), std::string::npos);

  // Version 0.2.0 recorded no skipped range. A copy that skipped 901 was created after a release.
  for (const Sequence skipped_through : {Sequence{0}, Sequence{901}}) {
    report_prepared_copy(new_buddy, epoch, skipped_through);
    EXPECT_NE(confirm_volume(true).find("no longer has that copy"), std::string::npos);
  }
  report_prepared_copy(new_buddy, epoch, 900);
  EXPECT_EQ(confirm_volume(true), "");
  world.run_for(100ms);
  EXPECT_FALSE(get_volume().is_unconfirmed);
}

// A duplicate of the buddy's store was the member, so the running original lacks the epoch.
TEST_F(RestoreTest, OldMemberThatKeptRunningNeedsNoRestart) {
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  report_copy(buddy, 1, epoch + 1, true);
  send(new_buddy, "copy_reports <volume: 1 is_missing: true>");
  proto::CopyReport report;
  report.set_stored_view(primary.views.at(1).SerializeAsString());
  report.set_proposed_candidate(to_integer(buddy.get_disk()));
  send(primary, "copy_reports <volume: 1 promise: {0} proposed_epoch: {0} last_sequence: 950 {1}>",
       epoch + 1, report.ShortDebugString());
  finish_reports();
  EXPECT_TRUE(get_volume().is_unconfirmed);
  EXPECT_EQ(call("confirm_restore <>").error_message(), "");
  EXPECT_EQ(confirm_volume(false), "");
}

TEST_F(RestoreTest, PrepareBeyondARestoredLimitShowsThatTheCopyWasChecked) {
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  proto::VolumeView& view = primary.views.at(1);
  view.clear_retained();
  add_irregular_copy({buddy.get_disk(), {{0, 900}}, 900}, view).set_watermark_limit(910);
  const auto is_unverified_after_report = [&](Sequence skipped_through) {
    send(buddy,
         "copy_reports <volume: 1 promise: {} last_sequence: 950 "
         "missing_ranges <after: 900 through: {}>>",
         epoch, skipped_through);
    return get_state().disks.find(buddy.get_disk())->is_unverified(get_volume());
  };
  report_copy(primary, 1, epoch, true);
  report_copy(new_buddy, 1, epoch, false);
  EXPECT_TRUE(is_unverified_after_report(910));
  ASSERT_FALSE(get_volume().is_unconfirmed);
  EXPECT_TRUE(is_unverified_after_report(910));
  EXPECT_FALSE(is_unverified_after_report(911));
  EXPECT_NE(get_volume().find_copy(buddy.get_disk()), nullptr);
}

// The answer could arrive after the confirmation, and would then count as a divergence.
TEST_F(RestoreTest, RestoredLimitIsNotCheckedBeforeTheConfirmation) {
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  proto::VolumeView& view = primary.views.at(1);
  view.clear_retained();
  add_irregular_copy({buddy.get_disk(), {{0, 900}}, 900}, view).set_watermark_limit(910);
  report_copy(primary, 1, epoch, true);
  report_copy(buddy, 1, epoch, false);
  world.run_for(1s);
  ASSERT_TRUE(get_state().disks.find(buddy.get_disk())->is_unverified(get_volume()));
  EXPECT_EQ(buddy.received.copy_checks_size(), 0);
  buddy.received.clear_copy_queries();
  report_copy(new_buddy, 1, epoch, false);
  world.run_for(100ms);
  EXPECT_GT(buddy.received.copy_queries_size(), 0);
}

TEST_F(RestoreTest, LaterViewWithoutALimitClearsARestoredLimit) {
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  proto::VolumeView& view = new_buddy.views.at(1);
  view.clear_retained();
  add_irregular_copy({buddy.get_disk(), {{0, 900}}, 900}, view).set_watermark_limit(910);
  report_copy(new_buddy, 1, epoch + 1, true);
  report_copy(buddy, 1, epoch, false);
  world.run_for(1s);
  ASSERT_TRUE(get_state().disks.find(buddy.get_disk())->is_unverified(get_volume()));
  primary.views.at(1).set_epoch(epoch + 1);
  report_copy(primary, 1, epoch + 1, true);
  world.run_for(100ms);
  ASSERT_FALSE(get_volume().is_unconfirmed);
  EXPECT_FALSE(get_state().disks.find(buddy.get_disk())->is_unverified(get_volume()));
}

TEST_F(RestoreTest, ProposerContinuesIfItsPartnerWasReleasedAndItsCandidateIsLost) {
  FakeServer& candidate = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  send(primary,
       "copy_reports <volume: 1 promise: {0} proposed_epoch: {0} proposed_candidate: {1} "
       "last_sequence: 950>",
       epoch, to_integer(candidate.get_disk()));
  send(buddy, "copy_reports <volume: 1 promise: {} is_missing: true>", epoch + 1);
  finish_reports();
  EXPECT_NE(confirm_volume(true), "");
  EXPECT_EQ(call("set_server_mode <name: '{}' mode: MODE_REMOVED is_forced: true>",
                 get_state().disks.find(candidate.get_disk())->server->name)
                .error_message(),
            "");
  world.run_for(1s);
  EXPECT_NE(confirm_volume(false).find("pass --force"), std::string::npos);
  EXPECT_EQ(confirm_volume(true), "");
  world.run_for(100ms);
  EXPECT_FALSE(get_volume().is_unconfirmed);
  EXPECT_TRUE(get_volume().is_complete(primary.get_disk()));
}

// The buddy was replaced and released, but no surviving disk has stored the successor's view.
class UnstoredSuccessorTest : public RestoreTest {
 protected:
  void SetUp() override {
    buddy.start();
    restore_backup();
    send(buddy, "copy_reports <volume: 1 promise: {} is_missing: true>", epoch_ + 2);
  }

  void report_prepare(FakeServer& server, uint64_t epoch, Sequence watermark) {
    send(server, "copy_reports <volume: 1 promise: {} watermark: {} last_sequence: 950>", epoch,
         watermark);
  }

  void expect_forced_confirmation(Sequence watermark) {
    EXPECT_NE(confirm_volume(false).find("pass --force"), std::string::npos);
    ASSERT_EQ(confirm_volume(true), "");
    world.run_for(100ms);
    ASSERT_FALSE(get_volume().is_unconfirmed);
    ASSERT_EQ(get_volume().buddy, candidate_.get_disk());
    EXPECT_EQ(get_volume().find_copy(candidate_.get_disk())->coverage,
              (SequenceRanges{{watermark, kMaxSequence}}));
  }

  FakeServer& find_other_server() {
    return *std::ranges::find_if(servers, [&](const FakeServer& server) {
      return &server != &primary && &server != &buddy && &server != &candidate_;
    });
  }

  FakeServer& candidate_ = replace_buddy(900);
  const uint64_t epoch_ = to_integer(get_volume().epoch);
};

TEST_F(UnstoredSuccessorTest, ProposerContinuesWithItsCandidate) {
  send(primary,
       "copy_reports <volume: 1 promise: {0} proposed_epoch: {0} proposed_candidate: {1} "
       "last_sequence: 950>",
       epoch_, to_integer(candidate_.get_disk()));
  report_prepare(candidate_, epoch_ + 1, 900);
  finish_reports();
  EXPECT_NE(confirm_volume(true), "");
  report_prepare(candidate_, epoch_, 900);
  expect_forced_confirmation(900);
}

TEST_F(UnstoredSuccessorTest, AdviceToForceWarnsOfLaterWrites) {
  send(primary,
       "copy_reports <volume: 1 promise: {0} proposed_epoch: {0} proposed_candidate: {1} "
       "last_sequence: 940 is_restarted: true>",
       epoch_, to_integer(candidate_.get_disk()));
  report_prepare(candidate_, epoch_, 900);
  report_prepare(find_other_server(), epoch_ + 1, 900);
  finish_reports();
  const std::string advice = confirm_volume(false);
  EXPECT_NE(advice.find("give up those writes"), std::string::npos) << advice;
  expect_forced_confirmation(900);
}

TEST_F(UnstoredSuccessorTest, CanBeForcedIfTheLongestLogLacksOlderData) {
  ASSERT_EQ(call("set_server_mode <name: '{}' mode: MODE_REMOVED is_forced: true>",
                 primary.host.get_name())
                .error_message(),
            "");
  report_prepare(candidate_, epoch_, 0);
  send(find_other_server(),
       "copy_reports <volume: 1 promise: {} watermark: 900 last_sequence: 951>", epoch_ + 1);
  finish_reports();
  ASSERT_EQ(call("confirm_restore <>").error_message(), "");
  send(candidate_, "copy_reports <volume: 1 promise: {} last_sequence: 950 has_later_fill: true>",
       epoch_);
  EXPECT_NE(confirm_volume(true), "");
  report_prepare(candidate_, epoch_, 0);
  EXPECT_NE(confirm_volume(false).find("give up those writes"), std::string::npos);
  expect_forced_confirmation(0);
  EXPECT_TRUE(
      get_state().disks.find(find_other_server().get_disk())->has_diverged_copy(get_volume().id));
}

TEST_F(UnstoredSuccessorTest, CandidateOfLostProposerMustHaveTheLongestLogAndCoverTheHistory) {
  ASSERT_EQ(call("set_server_mode <name: '{}' mode: MODE_REMOVED is_forced: true>",
                 primary.host.get_name())
                .error_message(),
            "");
  report_prepare(candidate_, epoch_, 900);
  finish_reports();
  EXPECT_NE(confirm_volume(true).find("whole history"), std::string::npos);
  report_prepare(candidate_, epoch_, 0);
  FakeServer& other = find_other_server();
  send(other, "copy_reports <volume: 1 promise: {} watermark: 900 last_sequence: 951>", epoch_ + 1);
  finish_reports();
  EXPECT_NE(confirm_volume(true), "");
  report_prepare(other, epoch_ + 1, 900);
  expect_forced_confirmation(0);
}

TEST_F(RestoreTest, PrepareBeyondARestoredLimitShowsThatAReleasedCopyWasChecked) {
  FakeServer& new_buddy = replace_buddy(900);
  const uint64_t epoch = to_integer(get_volume().epoch);
  buddy.start();
  restore_backup();
  proto::VolumeView& view = new_buddy.views.at(1);
  view.clear_retained();
  add_irregular_copy({buddy.get_disk(), {{0, 900}}, 900}, view).set_watermark_limit(910);
  report_copy(new_buddy, 1, epoch + 1, true);
  report_copy(buddy, 1, epoch, false);
  world.run_for(1s);
  proto::VolumeView& later_view = primary.views.at(1);
  later_view.set_epoch(epoch + 1);
  later_view.set_is_buddy_complete(true);
  later_view.clear_retained();
  report_copy(primary, 1, epoch + 1, true);
  world.run_for(100ms);
  ASSERT_FALSE(get_volume().is_unconfirmed);
  ASSERT_EQ(get_volume().find_copy(buddy.get_disk()), nullptr);
  const Disk& disk = *get_state().disks.find(buddy.get_disk());
  ASSERT_FALSE(disk.watermark_limits.empty());
  send(buddy,
       "copy_reports <volume: 1 promise: {} last_sequence: 950 "
       "missing_ranges <after: 900 through: 950>>",
       epoch);
  EXPECT_TRUE(disk.watermark_limits.empty());
}

class RetainedCopyRestoreTest : public RestoreTest {
 protected:
  // Returns the coverage after a restore of a copy that was retained with (900, 920].
  SequenceRanges restore_copy_without_view(Sequence skipped_through) {
    FakeServer& retained = replace_buddy(900);
    FakeServer& new_buddy = replace_buddy(920);
    const uint64_t epoch = to_integer(get_volume().epoch);
    buddy.start();
    retained.start();
    restore_backup();
    report_copy(primary, 1, epoch, true);
    report_prepared_copy(retained, epoch, skipped_through);
    report_copy(buddy, 1, epoch, true);
    report_copy(new_buddy, 1, epoch, true);
    EXPECT_FALSE(get_volume().is_unconfirmed);
    const Copy* copy = get_volume().find_copy(retained.get_disk());
    return copy != nullptr ? copy->coverage : SequenceRanges();
  }
};

TEST_F(RetainedCopyRestoreTest, KeepsCopyWhoseLogHasItsCoverage) {
  EXPECT_EQ(restore_copy_without_view(900), (SequenceRanges{{900, 920}}));
}

TEST_F(RetainedCopyRestoreTest, DropsCopyCreatedAfterRelease) {
  EXPECT_TRUE(restore_copy_without_view(920).empty());
}

TEST_F(RetainedCopyRestoreTest, DropsCopyThatRecordsNoSkippedRange) {
  EXPECT_TRUE(restore_copy_without_view(0).empty());
}

TEST_F(RestoreTest, AdoptsVolumeCreatedAfterBackup) {
  create_volumes("late", 1);
  const Volume late = get_volume("late0");
  restore_backup();
  for (const DiskId disk : {late.primary, late.buddy}) {
    report_copy(get_server(disk), 2, to_integer(late.epoch), true);
    EXPECT_EQ(get_server(disk).received.releases_size(), 0);
  }
  EXPECT_EQ(get_volume("late0").size_bytes, kGiB);
  finish_reports();
  ASSERT_EQ(call("confirm_restore <>").error_message(), "");
  create_volumes("new", 1);
  EXPECT_GT(get_volume("new0").id, VolumeId{1000});
}

TEST_F(RestoreTest, RefusesLogThatHoldsCluster) {
  proto::AdminRequest request;
  *request.mutable_restore_backup() = backup_;
  EXPECT_EQ(ErrorCode{call(request).error_code()}, ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace buddy::control_testing
