#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/recovery/fill_priority.h"
#include "control/recovery/scripted_recovery_context.h"

namespace buddy {
namespace {

using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

constexpr DiskId kA{1};
constexpr DiskId kB{2};
constexpr DiskId kC{3};
constexpr DiskId kD{4};
constexpr DiskId kE{5};

// One volume on A and B, among nine servers.
class PlannerTest : public ::testing::Test, protected ScriptedRecoveryContext {
 protected:
  PlannerTest() : ScriptedRecoveryContext(9) {}

  void run_for(Duration duration = 200ms) { world.run_for(duration); }

  // Leaves A complete, C with (900, now], and B retained with (0, 900].
  void replace_buddy() {
    set_reachable(kB, false);
    reconfigure(volume_, kA, kC, 900);
    run_for();
  }

  void commit_directive(DiskId proposer, DiskId candidate, Sequence start_sequence) {
    ASSERT_TRUE(directives.contains(volume_.id));
    ASSERT_EQ(directives[volume_.id], (SentDirective{proposer, candidate}));
    reconfigure(volume_, proposer, candidate, start_sequence);
    run_for();
  }

  void expect_fill(DiskId source, DiskId target, SequenceRange range, FillPriority priority) {
    ASSERT_TRUE(fills.contains(volume_.id));
    const FillPlan& plan = fills[volume_.id].second;
    EXPECT_EQ(plan.source, source);
    EXPECT_EQ(plan.target, target);
    EXPECT_EQ(plan.ranges, SequenceRanges{range});
    EXPECT_THAT(plan.priority, ::testing::AnyOf(compute_send_priority(priority, 0),
                                                compute_send_priority(priority, kVolumeBytes)));
  }

  void finish_fill(DiskId source, DiskId target, SequenceRange range, FillPriority priority) {
    ASSERT_NO_FATAL_FAILURE(expect_fill(source, target, range, priority));
    end_fill(volume_, FillOutcome::kRecorded);
    run_for();
  }

  // Starts the replay of (900, 1500] from C to B.
  void start_replay() {
    replace_buddy();
    set_reachable(kB, true);
    run_for(6s);
    commit_directive(kA, kB, 1500);
    expect_fill(kC, kB, {900, 1500}, FillPriority::kReplay);
  }

  // Makes B the fullest disk, and expects the pre-copy that moves the volume from B to C.
  void start_move() {
    for (const DiskId disk : all_disks) {
      state.disks[disk].capacity_bytes = 12 * kVolumeBytes;
      state.disks[disk].reserved_bytes = (disk == kB ? 3 : 1) * kVolumeBytes;
    }
    run_for(31s);
    commit_directive(kA, kB, 100);
    expect_fill(kA, kC, {0, 100}, FillPriority::kRebalance);
  }

  void wait_for_directive(DiskId proposer, DiskId candidate, Duration timeout) {
    directives.clear();
    ASSERT_TRUE(world.run_until(
        [&] {
          return directives.contains(volume_.id) &&
                 directives[volume_.id] == SentDirective{proposer, candidate};
        },
        timeout));
  }

  // Drains A. The client does not reach B, so a failover reverts the swap of the roles.
  void revert_swap_of_drain() {
    set_mode(kA, proto::MODE_DRAINING);
    run_for();
    commit_directive(kB, kA, 1000);
    finish_fill(kB, kC, {0, 1000}, FillPriority::kDrain);
    reconfigure(volume_, kA, kB, 1000);
    run_for();
  }

  bool is_at_rest() const { return fills.empty() && directives.empty(); }

  std::vector<DiskId> list_copies() const {
    std::vector<DiskId> disks;
    for (const Copy& copy : volume_.copies) disks.push_back(copy.disk);
    return disks;
  }

  std::string explain_volume() {
    proto::VolumeDescription description;
    planner->describe_volume(volume_, description);
    return description.waiting_for();
  }

  // B returns while C has received `copied_percent` of a full copy, after 5% of the volume changed.
  void return_buddy_during_full_copy(uint64_t copied_percent) {
    replace_buddy();
    run_for(15min);
    const uint64_t percent_bytes = kVolumeBytes / 100;
    planner->on_fill_progress(volume_.id, fills.at(volume_.id).first,
                              copied_percent * percent_bytes);
    report_copy(volume_, kA, kVolumeBytes);
    report_copy(volume_, kC, (copied_percent + 5) * percent_bytes);
    set_reachable(kB, true);
    run_for(6s);
  }

  Volume& volume_ = add_volume(kA, kB);
};

TEST_F(PlannerTest, ReturnedBuddyGetsOnlyTheReplayAfterTheHoldDown) {
  replace_buddy();
  run_for(10min);
  EXPECT_THAT(explain_volume(),
              HasSubstr("server-2 to return; otherwise a full copy starts in 5m"));
  set_reachable(kB, true);
  run_for(4500ms);
  EXPECT_TRUE(is_at_rest());
  run_for(1s);
  commit_directive(kA, kB, 1500);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, kC));
  EXPECT_FALSE(fills[volume_.id].second.is_full_copy);
  finish_fill(kC, kB, {900, 1500}, FillPriority::kReplay);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
  run_for(5min);
  EXPECT_TRUE(is_at_rest());
}

TEST_F(PlannerTest, UrgentFillUsesTheSpareSpaceOfOnlyOneDisk) {
  replace_buddy();
  full_disks.insert(all_disks.begin(), all_disks.end());
  lose_disk(kC);
  reconfigure(volume_, kA, kD, 1000);
  run_for();
  expect_fill(kA, kD, {900, 1000}, FillPriority::kUnderReplicated);
  statuses[kD].lacks_spare_space = true;
  run_for(2s);
  EXPECT_TRUE(is_at_rest());

  reconfigure(volume_, kA, kE, 1000);
  statuses[kD].lacks_spare_space = false;
  run_for(2s);
  EXPECT_TRUE(is_at_rest());

  constexpr DiskId kEmptyDisk{6};
  full_disks.erase(kEmptyDisk);
  run_for(2s);
  commit_directive(kA, kEmptyDisk, 1000);
  full_disks.insert(kEmptyDisk);  // The fill itself lowers the reservable space.
  run_for(2s);
  finish_fill(kA, kEmptyDisk, {900, 1000}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, CopyOnFailedDiskAllowsNoRelease) {
  replace_buddy();
  reconfigure(volume_, kA, kD, 1000);
  statuses[kB].condition = proto::CONDITION_FAILED_DISK;
  statuses[kC].condition = proto::CONDITION_FAILED_DISK;
  std::ranges::find(volume_.copies, kC, &Copy::disk)->coverage.add({0, 900});
  EXPECT_FALSE(get_intact_copies().is_releasable(volume_, kB));
  statuses[kC].condition = proto::CONDITION_HEALTHY;
  EXPECT_TRUE(get_intact_copies().is_releasable(volume_, kB));
}

// A and D are in one zone.
TEST_F(PlannerTest, TemporaryBuddyInThePrimarysZoneIsReplaced) {
  set_reachable(kB, false);
  reconfigure(volume_, kA, kD, 900);
  run_for();
  commit_directive(kA, kC, 1000);
  EXPECT_TRUE(is_at_rest());
}

TEST_F(PlannerTest, RebuildLeavesThePrimarysZone) {
  lose_disk(kB);
  reconfigure(volume_, kA, kD, 900);
  run_for();
  commit_directive(kA, kC, 1000);
  finish_fill(kA, kC, {0, 1000}, FillPriority::kUnderReplicated);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, RebuildStaysInThePrimarysZoneIfNoPairFormsElsewhere) {
  lose_disk(kB);
  reconfigure(volume_, kA, kD, 900);
  EXPECT_TRUE(world.run_until([&] { return !fills.empty(); }, 1min));
  expect_fill(kA, kD, {0, 900}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, FirstShortLossIsHeldDownForOneSecond) {
  replace_buddy();
  run_for(4s);
  set_reachable(kB, true);
  run_for(900ms);
  EXPECT_TRUE(is_at_rest());
  run_for(500ms);
  EXPECT_TRUE(directives.contains(volume_.id));
}

TEST_F(PlannerTest, HoldDownDoublesWithEachLoss) {
  replace_buddy();
  for (int count = 0; count < 2; ++count) {
    set_reachable(kB, true);
    run_for(1s);
    set_reachable(kB, false);
    run_for(1s);
  }
  set_reachable(kB, true);
  run_for(19s);
  EXPECT_TRUE(is_at_rest());
  run_for(2s);
  EXPECT_TRUE(directives.contains(volume_.id));
}

TEST_F(PlannerTest, FlappingDoesNotRestartTheWait) {
  replace_buddy();
  for (int count = 0; count < 8; ++count) {
    run_for(2min);
    set_reachable(kB, true);
    run_for(1s);
    set_reachable(kB, false);
  }
  EXPECT_TRUE(volume_.find_copy(kC)->is_reserved);
}

TEST_F(PlannerTest, IsolatedServerIsAwaitedForFifteenMinutes) {
  replace_buddy();
  run_for(15min - 1s);
  EXPECT_FALSE(volume_.find_copy(kC)->is_reserved);
  run_for(2s);
  EXPECT_TRUE(fills[volume_.id].second.is_full_copy);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, kC));
  finish_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, MassOutageIsAwaitedForAnHour) {
  set_reachable(kE, false);
  replace_buddy();
  run_for(59min);
  EXPECT_THAT(explain_volume(), HasSubstr("a full copy starts in 1m"));
  EXPECT_TRUE(is_at_rest());
  run_for(1min + 1s);
  expect_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
}

TEST_F(PlannerTest, ServerThatMissesTheHealGetsItsOwnWait) {
  set_reachable(kE, false);
  replace_buddy();
  run_for(20min);
  set_reachable(kE, true);
  run_for(14min);
  EXPECT_TRUE(is_at_rest());
  run_for(1min + 1s);
  expect_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
}

TEST_F(PlannerTest, MaintenanceExtendsTheWait) {
  set_mode(kB, proto::MODE_MAINTENANCE);
  replace_buddy();
  run_for(45min);
  EXPECT_TRUE(is_at_rest());
}

TEST_F(PlannerTest, LostDiskIsNotAwaited) {
  replace_buddy();
  lose_disk(kB);
  run_for();
  expect_fill(kA, kC, {0, 900}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, ReplayReplacesAHalfFinishedFullCopy) {
  return_buddy_during_full_copy(50);
  EXPECT_TRUE(fills.empty());
  commit_directive(kA, kB, 1500);
  finish_fill(kC, kB, {900, 1500}, FillPriority::kReplay);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
}

TEST_F(PlannerTest, NearlyFinishedFullCopyBeatsTheReplay) {
  return_buddy_during_full_copy(94);
  EXPECT_TRUE(directives.empty());
  finish_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, ReplayNeedsNoSpace) {
  replace_buddy();
  full_disks = {all_disks.begin(), all_disks.end()};
  set_reachable(kB, true);
  run_for(6s);
  commit_directive(kA, kB, 1500);
  expect_fill(kC, kB, {900, 1500}, FillPriority::kReplay);
}

TEST_F(PlannerTest, FullCopyWaitsForSpaceAndThenUsesAnotherServer) {
  replace_buddy();
  full_disks = {all_disks.begin(), all_disks.end()};
  lose_disk(kB);
  run_for(1min);
  EXPECT_TRUE(is_at_rest());
  EXPECT_THAT(explain_volume(), HasSubstr("free-space floor"));
  full_disks.erase(kE);
  run_for(2s);
  commit_directive(kA, kE, 1500);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC, kE));
  finish_fill(kA, kE, {0, 1500}, FillPriority::kUnderReplicated);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kE));
}

TEST_F(PlannerTest, PrimaryLostDuringGapIsRestoredFromSeveralSources) {
  replace_buddy();
  reconfigure(volume_, kA, kD, 1200);
  set_reachable(kA, false);
  reconfigure(volume_, kD, kE, 1500);
  run_for(1s);
  EXPECT_TRUE(is_at_rest());
  EXPECT_THAT(explain_volume(), HasSubstr("server-1, server-2"));

  set_reachable(kB, true);
  run_for();
  commit_directive(kD, kB, 1500);
  finish_fill(kC, kB, {900, 1200}, FillPriority::kUnavailable);
  finish_fill(kD, kB, {1200, 1500}, FillPriority::kUnavailable);
  EXPECT_TRUE(volume_.is_complete(kB));
}

TEST_F(PlannerTest, CompleteMemberThatOnlyTheLeaderMissesIsNotReplaced) {
  replace_buddy();
  set_reachable(kB, true);
  set_reachable(kA, false);
  run_for(1min);
  EXPECT_TRUE(is_at_rest());
  EXPECT_THAT(explain_volume(), HasSubstr("server-1 to return or be replaced"));
}

TEST_F(PlannerTest, CompleteRetainedCopyRejoinsWithoutAdmissionAndThroughEitherMember) {
  std::vector<Volume*> volumes;
  for (int count = 0; count < 50; ++count) {
    Volume& volume = *volumes.emplace_back(&add_volume(kA, kB));
    reconfigure(volume, kA, kC, 900);
    reconfigure(volume, kA, kB, 1500);
    reconfigure(volume, kB, kC, 1600);
  }
  run_for();
  EXPECT_TRUE(fills.empty());
  for (const Volume* volume : volumes) EXPECT_EQ(directives[volume->id], (SentDirective{kB, kA}));
  run_for(1s);
  for (const Volume* volume : volumes) EXPECT_EQ(directives[volume->id], (SentDirective{kC, kA}));
}

TEST_F(PlannerTest, WritesWithOneSurvivingCopyDoNotAwaitTheOldBuddy) {
  replace_buddy();
  lose_disk(kC);
  reconfigure(volume_, kA, kE, 1200);
  run_for();
  finish_fill(kA, kE, {900, 1200}, FillPriority::kUnderReplicated);
  EXPECT_TRUE(is_at_rest());
}

TEST_F(PlannerTest, PartialCopiesAreMergedWhenTooManyAreRetained) {
  replace_buddy();
  for (uint64_t disk = 4; disk <= 6; ++disk) reconfigure(volume_, kA, DiskId{disk}, 300 * disk);
  run_for();
  finish_fill(kA, DiskId{6}, {900, 1800}, FillPriority::kUnderReplicated);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, DiskId{6}));
}

TEST_F(PlannerTest, CopiesWithoutSpareSpaceAreMergedOnlyIntoABuddyWithSpace) {
  full_disks = {all_disks.begin(), all_disks.end()};
  replace_buddy();
  for (uint64_t disk = 4; disk <= 6; ++disk) {
    statuses[volume_.buddy].lacks_spare_space = true;
    reconfigure(volume_, kA, DiskId{disk}, 300 * disk);
  }
  run_for(2s);
  EXPECT_TRUE(is_at_rest());
  full_disks.clear();
  run_for(2s);
  expect_fill(kA, DiskId{6}, {900, 1800}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, ReplayIsUrgentWhenTooManyCopiesAreRetained) {
  replace_buddy();
  for (uint64_t disk = 4; disk <= 6; ++disk) reconfigure(volume_, kA, DiskId{disk}, 300 * disk);
  set_reachable(kB, true);
  reconfigure(volume_, kA, kB, 2000);
  run_for(6s);
  expect_fill(kA, kB, {900, 2000}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, FailedStalledAndForgottenFillsAreOrderedAgain) {
  replace_buddy();
  lose_disk(kB);
  run_for();
  end_fill(volume_, FillOutcome::kFailed);
  run_for(1s);
  const Epoch second_number = fills.at(volume_.id).first;
  run_for(25s);
  EXPECT_GT(fills.at(volume_.id).first, second_number);
  start_term();
  run_for();
  expect_fill(kA, kC, {0, 900}, FillPriority::kUnderReplicated);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, FillBehindFillsWithoutBlockDataIsNotStalled) {
  std::vector<Volume*> empty_volumes;
  for (int index = 0; index < 4; ++index) {
    empty_volumes.push_back(&add_volume(kA, kB));
    reconfigure(*empty_volumes.back(), kA, kC, 900);
  }
  replace_buddy();
  lose_disk(kB);
  run_for();
  const Epoch number = fills.at(volume_.id).first;
  for (Volume* volume : empty_volumes) {
    run_for(8s);
    ASSERT_TRUE(fills.contains(volume->id));
    end_fill(*volume, FillOutcome::kRecorded);
  }
  EXPECT_EQ(fills.at(volume_.id).first, number);
}

TEST_F(PlannerTest, IgnoredDirectiveIsRepeated) {
  replace_buddy();
  set_reachable(kB, true);
  run_for(6s);
  directives.clear();
  run_for(8s);
  commit_directive(kA, kB, 1500);
}

TEST_F(PlannerTest, CopyThatCannotRejoinIsReplacedAfterTheServerWait) {
  reconfigure(volume_, kA, kC, 900);
  reconfigure(add_volume(kB, kA), kB, kC, 900);
  run_for(15min - 1s);
  EXPECT_TRUE(fills.empty());
  run_for(3s);
  finish_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, PartitionThatTheLeaderDoesNotSeeGetsTheOutageWait) {
  reconfigure(volume_, kA, kC, 900);
  for (const auto& [primary, buddy] : {std::pair(kB, kA), std::pair(kD, kE), std::pair(kE, kD)})
    reconfigure(add_volume(primary, buddy), primary, kC, 900);
  EXPECT_FALSE(world.run_until([&] { return !fills.empty(); }, 1h - 1s));
  run_for(3s);
  expect_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
}

TEST_F(PlannerTest, RejoinIsAttemptedDuringTheFullCopyThatReplacesIt) {
  reconfigure(volume_, kA, kC, 900);
  run_for(16min);
  ASSERT_TRUE(volume_.find_copy(kC)->is_reserved);
  wait_for_directive(kA, kB, 1min);
  commit_directive(kA, kB, 1500);
  finish_fill(kC, kB, {900, 1500}, FillPriority::kReplay);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
}

TEST_F(PlannerTest, NewLeaderResumesTheFullCopyThatReplacesARejoin) {
  reconfigure(volume_, kA, kC, 900);
  run_for(16min);
  start_term();
  run_for(30s);
  expect_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
}

TEST_F(PlannerTest, DrainedCopyThatCannotRejoinIsNotAwaited) {
  reconfigure(volume_, kA, kC, 900);
  set_mode(kB, proto::MODE_DRAINING);
  run_for(30s);
  finish_fill(kA, kC, {0, 900}, FillPriority::kFullCopy);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC));
}

TEST_F(PlannerTest, RebuildAlternatesBetweenTargetsThatCannotJoin) {
  replace_buddy();
  full_disks = {all_disks.begin(), all_disks.end()};
  for (const DiskId disk : {kD, kE}) full_disks.erase(disk);
  lose_disk(kB);
  for (const DiskId target : {kD, kE, kD, kE})
    ASSERT_NO_FATAL_FAILURE(wait_for_directive(kA, target, 30s));
  commit_directive(kA, kE, 1000);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kC, kE));
  expect_fill(kA, kE, {0, 1000}, FillPriority::kUnderReplicated);
}

TEST_F(PlannerTest, DrainReplacesATargetThatCannotJoin) {
  set_mode(kB, proto::MODE_DRAINING);
  run_for();
  commit_directive(kA, kB, 1000);
  finish_fill(kA, kC, {0, 1000}, FillPriority::kDrain);
  run_for(30s);
  expect_fill(kA, kD, {0, 1000}, FillPriority::kDrain);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, kD));
}

TEST_F(PlannerTest, DrainMakesItsTargetThePrimaryIfTheSurvivorLosesThatRole) {
  revert_swap_of_drain();
  commit_directive(kA, kC, 1100);
  finish_fill(kA, kC, {1000, 1100}, FillPriority::kReplay);
  commit_directive(kC, kA, 1200);
  finish_fill(kC, kB, {1100, 1200}, FillPriority::kDrain);
  commit_directive(kC, kB, 1300);
  finish_fill(kC, kB, {1200, 1300}, FillPriority::kReplay);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kB, kC));
}

TEST_F(PlannerTest, DrainSkipsARevertedSwapIfItsTargetIsOnTheHostOfThePrimary) {
  state.servers.at(state.disks[kC].server->name).host_index = state.disks[kA].server->host_index;
  revert_swap_of_drain();
  commit_directive(kB, kC, 1000);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kB, kC));
}

TEST_F(PlannerTest, DrainChoosesAnotherTargetIfTheFirstAlsoLosesThePrimaryRole) {
  revert_swap_of_drain();
  commit_directive(kA, kC, 1000);
  commit_directive(kC, kA, 1000);
  reconfigure(volume_, kA, kC, 1000);
  run_for();
  finish_fill(kC, kD, {0, 1000}, FillPriority::kDrain);
  commit_directive(kA, kD, 1100);
}

TEST_F(PlannerTest, DrainPreCopiesBeforeItSwapsAndKeepsItsTargetAcrossTerms) {
  set_mode(kA, proto::MODE_DRAINING);
  run_for();
  commit_directive(kB, kA, 1000);
  start_term();
  run_for();
  finish_fill(kB, kC, {0, 1000}, FillPriority::kDrain);
  commit_directive(kB, kA, 1100);
  finish_fill(kB, kC, {1000, 1100}, FillPriority::kDrain);
  commit_directive(kB, kC, 1110);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, kC));
  finish_fill(kB, kC, {1100, 1110}, FillPriority::kReplay);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kB, kC));
}

TEST_F(PlannerTest, DrainReplacesTargetsThatNoFillReaches) {
  full_disks.insert(all_disks.begin(), all_disks.end());
  for (const DiskId disk : {kC, kD, kE}) full_disks.erase(disk);
  set_mode(kA, proto::MODE_DRAINING);
  run_for();
  commit_directive(kB, kA, 1000);
  for (const DiskId target : {kC, kD, kE, kC}) {
    ASSERT_TRUE(world.run_until(
        [&] { return fills.contains(volume_.id) && fills[volume_.id].second.target == target; },
        10min));
  }
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB, kC));
}

TEST_F(PlannerTest, RepairGoesAheadOfADrain) {
  set_mode(kA, proto::MODE_DRAINING);
  run_for();
  commit_directive(kB, kA, 900);
  set_reachable(kB, false);
  reconfigure(volume_, kA, kD, 1000);
  set_reachable(kB, true);
  run_for(6s);
  commit_directive(kA, kB, 1500);
  finish_fill(kD, kB, {1000, 1500}, FillPriority::kReplay);
  expect_fill(kB, kC, {0, 1500}, FillPriority::kDrain);
}

TEST_F(PlannerTest, CancelledDrainReleasesItsPreCopy) {
  set_mode(kB, proto::MODE_DRAINING);
  run_for();
  commit_directive(kA, kB, 1000);
  set_mode(kB, proto::MODE_ACTIVE);
  run_for();
  EXPECT_TRUE(is_at_rest());
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
}

TEST_F(PlannerTest, AdmitsAFewFullCopiesAtATime) {
  state.settings.set_server_bytes_per_second(100 * kMiB);
  planner->on_settings_changed();
  for (int count = 0; count < 20; ++count) reconfigure(add_volume(kA, kB), kA, kC, 900);
  replace_buddy();
  lose_disk(kB);
  run_for(1s);
  EXPECT_EQ(fills.size(), 3);
  const auto is_reserved = [](const auto& entry) {
    return entry.second.find_copy(kC)->is_reserved;
  };
  EXPECT_EQ(std::ranges::count_if(state.volumes, is_reserved), 3);

  proto::ClusterStatus status;
  planner->describe_recovery(status);
  EXPECT_EQ(status.recopy().queued_fill_count(), 18);
  EXPECT_NEAR(status.recopy().seconds_to_heal(), 21.0 * kVolumeBytes / (89 * kMiB), 1);
}

TEST_F(PlannerTest, RebalancingMoveEndsIfAFailoverTakesItsTarget) {
  state.disks[kB].reserved_bytes = 50 * kTiB;
  run_for(31s);
  commit_directive(kA, kB, 100);
  finish_fill(kA, kC, {0, 100}, FillPriority::kRebalance);
  state.disks[kB].reserved_bytes = 0;
  reconfigure(volume_, kB, kC, 100);
  run_for(1min);
  EXPECT_TRUE(is_at_rest());
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kB, kC));
}

TEST_F(PlannerTest, RebalancingMoveIsPostponedIfAFailoverRevertsItsSwap) {
  state.disks[kA].reserved_bytes = 50 * kTiB;
  run_for(31s);
  commit_directive(kB, kA, 100);
  expect_fill(kB, kC, {0, 100}, FillPriority::kRebalance);
  reconfigure(volume_, kA, kB, 200);
  run_for();
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
  EXPECT_FALSE(world.run_until([&] { return !is_at_rest(); }, 14min));
  EXPECT_TRUE(world.run_until([&] { return !fills.empty(); }, 2min));
}

// B has all volumes, each with another partner.
class HotServerTest : public PlannerTest {
 protected:
  static constexpr uint64_t kLoad = 10 * kMiB;

  void add_busy_volumes(std::initializer_list<DiskId> partners) {
    add_load(volume_);
    for (const DiskId partner : partners) add_load(add_volume(partner, kB));
  }

  void add_load(const Volume& volume) {
    usages[volume.id].write_load = kLoad;
    for (const Copy& copy : volume.copies) statuses[copy.disk].load += kLoad;
  }

  size_t count_moves() const {
    return std::ranges::count_if(state.volumes,
                                 [](const auto& entry) { return entry.second.copies.size() > 2; });
  }
};

TEST_F(HotServerTest, ShedsOneVolumeAtATimeAfterFiveMinutes) {
  add_busy_volumes({kC, kD, DiskId{6}, DiskId{7}});
  run_for(5min);
  EXPECT_EQ(count_moves(), 0U);
  run_for(1min);
  ASSERT_EQ(count_moves(), 1U);
  EXPECT_EQ(statuses[volume_.copies.back().disk].load, 0U);
  run_for(20min);
  EXPECT_EQ(count_moves(), 1U);
}

TEST_F(HotServerTest, KeepsAVolumeThatWouldMakeItsTargetAsHot) {
  add_busy_volumes({});
  run_for(20min);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(HotServerTest, ShedsNothingWhileLightlyLoadedOrDuringAnOutage) {
  add_busy_volumes({kC, kD});
  disk_load_level = LoadLevel::kLight;
  run_for(20min);
  disk_load_level = LoadLevel::kSaturated;
  for (const DiskId disk : {DiskId{8}, DiskId{9}}) set_reachable(disk, false);
  run_for(20min);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(PlannerTest, NearlyFullDiskMovesACopyForASmallerDifference) {
  const auto set_reserved_percent = [&](uint64_t percent) {
    for (const DiskId id : all_disks) {
      Disk& disk = state.disks[id];
      disk.reserved_bytes = disk.capacity_bytes / 100 * (id == kB ? percent : percent - 5);
    }
  };
  set_reserved_percent(84);
  run_for(1min);
  EXPECT_THAT(list_copies(), UnorderedElementsAre(kA, kB));
  set_reserved_percent(86);
  run_for(2s);
  EXPECT_EQ(list_copies().size(), 3U);
}

// Seed 30421096 of the simulator: two volumes displaced each other for ever.
TEST_F(PlannerTest, UnfinishedMoveDoesNotDisplaceAnotherVolumeFromItsTarget) {
  const Volume& other = add_volume(kC, kE);
  start_move();
  state.disks[kC].reserved_bytes += kVolumeBytes;
  run_for(10s);
  EXPECT_FALSE(directives.contains(other.id));
  EXPECT_EQ(other.copies.size(), 2U);
}

// Seed 120339748.
TEST_F(PlannerTest, MoveEndsWhenAMemberSharesTheServerOfItsTarget) {
  start_move();
  state.disks[kA].server = state.disks[kC].server;
  end_fill(volume_, FillOutcome::kRecorded);
  run_for();
  EXPECT_EQ(volume_.find_copy(kC), nullptr);
}

TEST_F(PlannerTest, PrimaryMovesToTheClientsZone) {
  volume_.preferred_zone = state.disks[kB].server->zone;
  run_for(31s);
  commit_directive(kB, kA, 100);
  run_for(1min);
  EXPECT_TRUE(is_at_rest());
}

TEST_F(PlannerTest, ReplayHasAFloorOnlyBehindItsScheduleAndAtMostTwiceItsRate) {
  // The schedule is 1 MiB/s.
  constexpr uint64_t kChangedBytes = 540 * kMiB;
  replace_buddy();
  run_for(595s);
  report_copy(volume_, kC, kChangedBytes);
  set_reachable(kB, true);
  run_for(5500ms);
  commit_directive(kA, kB, 1500);
  uint64_t sent_bytes = 0;
  const auto run_fill = [&](Duration duration, uint64_t bytes_per_second) {
    for (; duration > 0s; duration -= 1s) {
      sent_bytes += bytes_per_second;
      planner->on_fill_progress(volume_.id, fills.at(volume_.id).first, sent_bytes);
      run_for(1s);
    }
    return leases[kC].flows(0).min_bytes_per_second();
  };
  EXPECT_EQ(run_fill(100s, 2 * kMiB), 0U);
  EXPECT_EQ(run_fill(95s, 1), 0U);
  EXPECT_NEAR(run_fill(35s, 1), kMiB, 60 * kKiB);
  EXPECT_NEAR(run_fill(10min, 1), 2 * kMiB, 20 * kKiB);
}

TEST_F(PlannerTest, ReplayComesFromThePrimaryIfTheFormerBuddyFails) {
  start_replay();
  end_fill(volume_, FillOutcome::kFailed);
  run_for(1s);
  finish_fill(kA, kB, {900, 1500}, FillPriority::kReplay);
}

TEST_F(PlannerTest, SmallReplayComesFromThePrimary) {
  replace_buddy();
  set_reachable(kB, true);
  run_for(6s);
  commit_directive(kA, kB, 910);
  finish_fill(kA, kB, {900, 910}, FillPriority::kReplay);
}

TEST_F(PlannerTest, TimeToHealFollowsTheMeasuredRate) {
  replace_buddy();
  lose_disk(kB);
  run_for();
  for (uint64_t second = 1; second <= 20; ++second) {
    planner->on_fill_progress(volume_.id, fills.at(volume_.id).first, second * kMiB);
    run_for(1s);
  }
  proto::ClusterStatus status;
  planner->describe_recovery(status);
  EXPECT_NEAR(status.recopy().seconds_to_heal(), 10'220, 100);
  proto::VolumeDescription description;
  planner->describe_volume(volume_, description);
  EXPECT_NEAR(description.seconds_to_heal(), 10'220, 100);
}

TEST_F(PlannerTest, TimeToHealIgnoresTheStartOfAFlow) {
  replace_buddy();
  lose_disk(kB);
  run_for(2s);
  double max_seconds = 0;
  for (uint64_t second = 1; second <= 10; ++second) {
    planner->on_fill_progress(volume_.id, fills.at(volume_.id).first, second * kMiB);
    run_for(1s);
    proto::ClusterStatus status;
    planner->describe_recovery(status);
    max_seconds = std::max(max_seconds, status.recopy().seconds_to_heal());
  }
  EXPECT_NEAR(max_seconds, 10'230, 100);
}

TEST_F(PlannerTest, RunningReplayFollowsALateReportOfItsSize) {
  start_replay();
  report_copy(volume_, kC, 100 * kMiB);
  planner->on_fill_progress(volume_.id, fills.at(volume_.id).first, 10 * kMiB);
  proto::ClusterStatus status;
  planner->describe_recovery(status);
  EXPECT_EQ(status.recopy().remaining_bytes(), 90 * kMiB);
}

TEST_F(PlannerTest, TimeToHealIsAtMostTheDeadlineWhileTheFlowKeepsItsSchedule) {
  start_replay();
  report_copy(volume_, kC, 100 * kMiB);
  uint64_t sent_bytes = 50 * kMiB;
  const auto estimate_after = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      planner->on_fill_progress(volume_.id, fills.at(volume_.id).first, sent_bytes += 16 * kKiB);
      run_for(1s);
    }
    proto::ClusterStatus status;
    planner->describe_recovery(status);
    return status.recopy().seconds_to_heal();
  };
  EXPECT_NEAR(estimate_after(100), 470, 5);
  // The flow has not followed its floor, so only the measured rate counts.
  EXPECT_NEAR(estimate_after(300), 2800, 30);
}

TEST_F(PlannerTest, BusiestVolumesRejoinFirstAndOnePairAtATime) {
  const DiskId last_buddy{8};
  for (const auto& [buddy, rate] : {std::pair{kE, 10}, {kE, 3000}, {last_buddy, 100}}) {
    Volume& volume = add_volume(kA, buddy);
    set_reachable(buddy, false);
    reconfigure(volume, kA, kC, 900);
    request_rates[volume.id] = rate;
  }
  replace_buddy();
  for (const DiskId disk : {kB, kE, last_buddy}) {
    statuses[disk].loss_times.resize(1);
    set_reachable(disk, true);
  }
  for (const auto& expected_ids : {std::vector<uint64_t>{2, 3}, {4}, {1}}) {
    ASSERT_TRUE(world.run_until([&] { return !directives.empty(); }, 10s));
    std::vector<uint64_t> ids;
    for (const auto& [id, directive] : std::exchange(directives, {})) {
      ids.push_back(to_integer(id));
      reconfigure(state.volumes[id], kA, directive.candidate, 1500);
    }
    EXPECT_EQ(ids, expected_ids);
  }
}

TEST_F(PlannerTest, ManyReplaysProceedInRoundsUnlessAFillIsMoreUrgent) {
  const auto measure_task_delay = [this] {
    const MonotonicTime start_time = host.get_time();
    bool has_run = false;
    planner->run_in_next_round([&has_run] { has_run = true; });
    EXPECT_TRUE(world.run_until([&has_run] { return has_run; }, 1s));
    return host.get_time() - start_time;
  };
  for (int index = 0; index < 40; ++index) reconfigure(add_volume(kA, kE), kA, kD, 900);
  set_reachable(kE, false);
  replace_buddy();
  EXPECT_EQ(measure_task_delay(), 0s);
  set_reachable(kE, true);
  run_for(2s);
  measure_task_delay();
  EXPECT_EQ(measure_task_delay(), 100ms);

  lose_disk(kC);
  reconfigure(volume_, kA, kD, 1000);
  run_for();
  EXPECT_EQ(measure_task_delay(), 0s);
}

TEST_F(PlannerTest, FormerPrimaryResumesItsRoleAsSoonAsItsReplayEnds) {
  const Volume& other = add_volume(kB, kA);
  set_reachable(kA, false);
  reconfigure(volume_, kB, kC, 900);
  reconfigure(state.volumes[other.id], kB, kC, 900);
  run_for();
  set_reachable(kA, true);
  run_for(6s);
  commit_directive(kB, kA, 1500);
  finish_fill(kC, kA, {900, 1500}, FillPriority::kReplay);
  commit_directive(kA, kB, 1600);

  reconfigure(state.volumes[other.id], kB, kA, 900);
  run_for(1min);
  EXPECT_TRUE(is_at_rest());
}

}  // namespace
}  // namespace buddy
