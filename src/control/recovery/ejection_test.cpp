#include <gtest/gtest.h>

#include "control/recovery/scripted_recovery_context.h"

namespace buddy {
namespace {

constexpr DiskId kA{1};
constexpr DiskId kB{2};
constexpr DiskId kC{3};

// One volume with requests on A and B, among nine servers.
class EjectionTest : public ::testing::Test, protected ScriptedRecoveryContext {
 protected:
  EjectionTest() : ScriptedRecoveryContext(9) {
    request_rates[volume_.id] = 10;
    world.run_for(10s);
  }

  void add_suspect(DiskId disk) {
    statuses[disk].is_suspect = true;
    planner->on_disk_changed(disk);
    world.run_for(2s);
  }

  Volume& volume_ = add_volume(kA, kB);
};

TEST_F(EjectionTest, SuspectPrimaryBecomesTheBuddyAndThenARetainedCopy) {
  add_suspect(kA);
  ASSERT_EQ(directives[volume_.id], (SentDirective{kB, kA}));
  reconfigure(volume_, kB, kA, 100);
  world.run_for(2s);
  ASSERT_EQ(directives[volume_.id], (SentDirective{kB, kC}));
  reconfigure(volume_, kB, kC, 200);
  world.run_for(10min);
  EXPECT_TRUE(directives.empty() && fills.empty());
  EXPECT_NE(volume_.find_copy(kA), nullptr);
}

TEST_F(EjectionTest, SuspectWithTheOnlyCompleteCopyIsLeftAfterAFullCopyWithoutAWait) {
  add_suspect(kB);
  reconfigure(volume_, kA, kC, 100);
  world.run_for(10s);
  EXPECT_TRUE(fills.empty());
  add_suspect(kA);
  // The retained copy does not carry the volume's requests.
  EXPECT_EQ(fills.at(volume_.id).second.source, kB);
  EXPECT_EQ(fills.at(volume_.id).second.target, kC);
  end_fill(volume_, FillOutcome::kRecorded);
  world.run_for(2s);
  EXPECT_EQ(directives[volume_.id], (SentDirective{kC, kA}));
}

TEST_F(EjectionTest, VolumeLeavesOneOfTwoSimultaneousSuspectsAtOnce) {
  statuses[kA].is_suspect = true;
  planner->on_disk_changed(kA);
  add_suspect(kB);
  EXPECT_EQ(directives[volume_.id], (SentDirective{kA, kC}));
}

TEST_F(EjectionTest, SuspectSurvivorAwaitsTheAbsentCopyDuringAMassOutage) {
  for (const DiskId disk : {kB, DiskId{9}}) set_reachable(disk, false);
  reconfigure(volume_, kA, kC, 100);
  world.run_for(3s);
  add_suspect(kA);
  world.run_for(10min);
  EXPECT_TRUE(fills.empty());
}

TEST_F(EjectionTest, IdleVolumeLeavesAtItsFirstRequest) {
  request_rates.clear();
  add_suspect(kB);
  EXPECT_TRUE(directives.empty());
  request_rates[volume_.id] = 1;
  world.run_for(2s);
  EXPECT_EQ(directives[volume_.id], (SentDirective{kA, kC}));
}

TEST_F(EjectionTest, VolumeStaysWhileItsOtherMemberIsHeldDown) {
  set_reachable(kA, false);
  world.run_for(10s);
  set_reachable(kA, true);
  add_suspect(kB);
  EXPECT_TRUE(directives.empty());
  world.run_for(5s);
  EXPECT_EQ(directives[volume_.id], (SentDirective{kA, kC}));
}

TEST_F(EjectionTest, VolumeStaysIfOnlyItsPrimarysZoneHasSpace) {
  for (const DiskId disk : all_disks) {
    if (state.disks[disk].server->zone != state.disks[kA].server->zone) full_disks.insert(disk);
  }
  add_suspect(kB);
  EXPECT_TRUE(directives.empty());
}

TEST_F(EjectionTest, VolumeStaysDuringAMassOutage) {
  for (const DiskId disk : {DiskId{8}, DiskId{9}}) set_reachable(disk, false);
  world.run_for(3s);
  add_suspect(kB);
  world.run_for(10min);
  EXPECT_TRUE(directives.empty());
  for (const DiskId disk : {DiskId{8}, DiskId{9}}) set_reachable(disk, true);
  world.run_for(12s);
  EXPECT_EQ(directives[volume_.id], (SentDirective{kA, kC}));
}

}  // namespace
}  // namespace buddy
