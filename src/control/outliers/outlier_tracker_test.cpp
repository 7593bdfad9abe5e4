#include "control/outliers/outlier_tracker.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

using enum OutlierState;

class OutlierTrackerTest : public testing::Test {
 protected:
  OutlierTrackerTest() {
    for (uint32_t index = 0; index < 9; ++index) {
      observations.push_back(
          {.is_in_service = true, .has_carried_test_load = true, .host_index = index});
      set_rating(index, Rating::kNormal);
    }
  }

  void set_rating(size_t index, Rating rating) {
    observations[index].comparison[proto::INDICATOR_DISK_WRITE] = {rating, 0.02, 0.001};
  }
  OutlierState get_state(size_t index = 0) const { return tracker.get_server(index).state; }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end;)
      tracker.update(observations, conditions, now += OutlierTracker::kUpdateInterval);
  }
  // Returns the time until the first server has `state`, or Duration::max() after three hours.
  Duration wait_for_state(OutlierState state) {
    const MonotonicTime start_time = now;
    while (get_state() != state && now < start_time + 3h) run_for(1s);
    return get_state() == state ? now - start_time : Duration::max();
  }

  OutlierTracker tracker;
  std::vector<OutlierTracker::Observation> observations;
  OutlierTracker::Conditions conditions;
  MonotonicTime now{};
};

TEST_F(OutlierTrackerTest, ShortEpisodesNeverAddUp) {
  for (int round = 0; round < 100; ++round) {
    set_rating(0, Rating::kOutlier);
    run_for(25s);
    ASSERT_EQ(get_state(), kNormal);
    set_rating(0, Rating::kNormal);
    run_for(25s);
  }
}

TEST_F(OutlierTrackerTest, DiskThatIsSlowInReadsAndWritesInTurnIsConfirmed) {
  ServerComparison& comparison = observations[0].comparison;
  comparison[proto::INDICATOR_DISK_READ] = {Rating::kOutlier, 0.02, 0.001};
  for (int round = 0; round < 2; ++round) {
    std::swap(comparison[proto::INDICATOR_DISK_READ], comparison[proto::INDICATOR_DISK_WRITE]);
    ASSERT_EQ(get_state(), kNormal);
    run_for(15s);
  }
  EXPECT_EQ(get_state(), kSuspect);
  EXPECT_EQ(tracker.get_server(0).deviation.indicator(), proto::INDICATOR_DISK_READ);
}

TEST_F(OutlierTrackerTest, SuspectReturnsOnlyAfterAWholeTestUnderLoad) {
  set_rating(0, Rating::kOutlier);
  EXPECT_EQ(wait_for_state(kSuspect), 30s);
  EXPECT_FLOAT_EQ(tracker.get_server(0).deviation.value(), 0.02F);
  for (const Rating rating : {Rating::kOutlier, Rating::kBorderline, Rating::kUnknown}) {
    set_rating(0, rating);
    EXPECT_EQ(wait_for_state(kNormal), Duration::max());
  }
  set_rating(0, Rating::kNormal);
  observations[0].has_carried_test_load = false;
  EXPECT_EQ(wait_for_state(kNormal), Duration::max());

  ASSERT_LT(wait_for_state(kSuspect), 1min);
  observations[0].has_carried_test_load = true;
  EXPECT_LE(wait_for_state(kTesting), 30s);
  EXPECT_EQ(wait_for_state(kNormal), 22s);
}

TEST_F(OutlierTrackerTest, SuspectWithoutPeersIsComparedWithTheirFormerValue) {
  set_rating(0, Rating::kOutlier);
  ASSERT_EQ(wait_for_state(kSuspect), 30s);
  observations[0].comparison[proto::INDICATOR_DISK_WRITE] = {.value = 0.002};
  EXPECT_EQ(wait_for_state(kNormal), 52s);
}

TEST_F(OutlierTrackerTest, FaultThatNoTestShowsSoonOutlastsTheWait) {
  for (const Duration delay : {30s, 120s, 480s, 1920s}) {
    set_rating(0, Rating::kOutlier);
    ASSERT_EQ(wait_for_state(kSuspect), 30s);
    set_rating(0, Rating::kNormal);
    EXPECT_EQ(wait_for_state(kNormal), delay + 22s);
  }
  run_for(1h);
  set_rating(0, Rating::kOutlier);
  ASSERT_EQ(wait_for_state(kSuspect), 30s);
  EXPECT_EQ(wait_for_state(kTesting), 30s);
}

TEST_F(OutlierTrackerTest, OutlierBeyondTheLimitIsNamedUntilASuspectLeavesTheService) {
  set_rating(0, Rating::kOutlier);
  set_rating(1, Rating::kOutlier);
  run_for(10min);
  EXPECT_TRUE(tracker.get_server(0).is_suspect());
  EXPECT_EQ(get_state(1), kOutlier);
  observations[0].is_in_service = false;
  run_for(1s);
  EXPECT_EQ(get_state(1), kSuspect);
}

TEST_F(OutlierTrackerTest, DisruptionCountsAgainstNoServer) {
  conditions.is_disrupted = true;
  set_rating(0, Rating::kOutlier);
  run_for(1h);
  EXPECT_EQ(get_state(), kNormal);
  conditions.is_disrupted = false;
  EXPECT_EQ(wait_for_state(kSuspect), 30s);
}

TEST_F(OutlierTrackerTest, WithoutEjectionAnOutlierIsOnlyNamed) {
  set_rating(0, Rating::kOutlier);
  ASSERT_EQ(wait_for_state(kSuspect), 30s);
  conditions.is_ejection_enabled = false;
  run_for(10min);
  EXPECT_EQ(get_state(), kOutlier);
  set_rating(0, Rating::kNormal);
  EXPECT_EQ(wait_for_state(kNormal), 30s);
}

}  // namespace
}  // namespace buddy
