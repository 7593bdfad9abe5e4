#include "control/recovery/budget_allocator.h"

#include <deque>
#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buddy {
namespace {

using ::testing::AllOf;
using ::testing::DoubleNear;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::Le;

constexpr uint64_t kBudget = 100 * kMiB;
constexpr uint64_t kDiskCount = 24;

// As sent by a source whose clock is 4% fast.
auto is_nearly(double budget) {
  return AllOf(Ge(0.92 * budget / 1.04), Le(0.95 * budget / 1.04));
}

// Disk i is in zone i % 3 and rack i % 6. Disks i and i + 12 are two loops of one server.
class BudgetAllocatorTest : public ::testing::Test {
 protected:
  struct Source {
    std::deque<std::pair<proto::RateLease, MonotonicTime>> undelivered;
    proto::RateLease lease;
    MonotonicTime expiry_time;
    bool is_reachable = true;
    bool is_lost = false;
    MonotonicTime heartbeat_time;
  };

  BudgetAllocatorTest() {
    for (uint64_t disk = 0; disk < kDiskCount; ++disk) {
      locations_.push_back(links_.add_server(std::to_string(disk % 12), std::to_string(disk % 6),
                                             std::to_string(disk % 3)));
    }
    start_leader();
    run_for(5s);
  }

  void start_leader() {
    const auto send_lease = [this](DiskId disk, proto::RateLease lease) -> uint64_t {
      if (!can_send_) return 0;
      lease.set_number(++lease_number_);
      sources_[to_integer(disk)].undelivered.emplace_back(lease, now_ + kRateLeaseDuration);
      return lease_number_;
    };
    const auto get_number = [this](DiskId disk) {
      return sources_[to_integer(disk)].lease.number();
    };
    const auto get_clock = [this](DiskId disk) {
      const Source& source = sources_[to_integer(disk)];
      return DiskClock{source.heartbeat_time, source.is_lost};
    };
    const auto record_ceiling = [this](FlowId id, const RateCeiling& ceiling) {
      ceilings_[id] = ceiling;
      if (ceiling.bytes_per_second == 0) ceilings_.erase(id);
      return ++log_index_;
    };
    const RateCeilings::Log log{record_ceiling,
                                [this] { return std::min(log_index_, max_applied_index_); }};
    allocator_.emplace(links_, now_,
                       BudgetAllocator::Transport{send_lease, get_number, get_clock, log});
    allocator_->set_budgets(budgets_);
    for (const auto& [id, ceiling] : ceilings_) {
      allocator_->inherit_lease(id,
                                BudgetLinks::get_path(locations_[to_integer(id.source)],
                                                      locations_[to_integer(id.target)]),
                                ceiling);
    }
  }

  void set_budgets(const Budgets& budgets) { allocator_->set_budgets(budgets_ = budgets); }

  void add_flow(uint64_t source, uint64_t target, uint32_t priority = 0, double weight = 1) {
    const LinkPath path = BudgetLinks::get_path(locations_[source], locations_[target]);
    allocator_->set_demand({DiskId{source}, DiskId{target}}, {path, priority, weight});
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 10ms) {
      allocator_->update_leases(now_);
      for (uint64_t disk = 0; disk < kDiskCount; ++disk) {
        Source& source = sources_[disk];
        if (source.is_reachable) source.heartbeat_time += 10ms;
        if (!source.is_reachable || source.undelivered.empty()) continue;
        std::tie(source.lease, source.expiry_time) = source.undelivered.front();
        source.undelivered.pop_front();
      }
    }
  }

  // The rate that the source obeys now.
  double get_rate(uint64_t source, uint64_t target) const {
    if (now_ >= sources_[source].expiry_time) return 0;
    for (const proto::FlowRate& flow : sources_[source].lease.flows()) {
      if (flow.target() == target) return static_cast<double>(flow.bytes_per_second());
    }
    return 0;
  }

  void expect_budgets_held() const {
    std::vector<double> rates(links_.get_link_count());
    for (uint64_t source = 0; source < kDiskCount; ++source) {
      for (const proto::FlowRate& flow : sources_[source].lease.flows()) {
        for (uint32_t link : BudgetLinks::get_path(locations_[source], locations_[flow.target()])) {
          rates[link] += get_rate(source, flow.target());
        }
      }
    }
    for (uint32_t link = 0; link < rates.size(); ++link) {
      ASSERT_LE(1.04 * rates[link], 0.95 * budgets_[to_integer(links_.get_scope(link))])
          << links_.get_name(link);
    }
  }

  BudgetLinks links_;
  std::vector<NetworkLocation> locations_;
  std::array<Source, kDiskCount> sources_;
  Budgets budgets_ = {kBudget, 10 * kBudget, 100 * kBudget};
  std::optional<BudgetAllocator> allocator_;
  MonotonicTime now_{1h};
  bool can_send_ = true;
  uint64_t lease_number_ = 0;
  std::map<FlowId, RateCeiling> ceilings_;
  uint64_t log_index_ = 0;
  uint64_t max_applied_index_ = UINT64_MAX;
};

TEST(MaxMinFairnessTest, GivesUnusedShareToOtherFlowsByWeight) {
  std::vector<double> capacities = {10, 100};
  const std::vector<WeightedFlow> flows = {{{0, 1}, 1}, {{1}, 1}, {{1}, 2}};
  EXPECT_THAT(share_capacities(flows, capacities),
              ElementsAre(DoubleNear(10, 1e-6), DoubleNear(30, 1e-6), DoubleNear(60, 1e-6)));
  EXPECT_THAT(capacities, ElementsAre(DoubleNear(0, 1e-6), DoubleNear(0, 1e-6)));
}

TEST_F(BudgetAllocatorTest, LoopsOfOneServerShareItsBudget) {
  add_flow(0, 1);
  add_flow(12, 2);
  run_for(100ms);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kBudget / 2.0));
  EXPECT_THAT(get_rate(12, 2), is_nearly(kBudget / 2.0));
}

TEST_F(BudgetAllocatorTest, ZoneBudgetLimitsOnlyTrafficBetweenZones) {
  set_budgets({kBudget, 10 * kBudget, kBudget / 10});
  add_flow(0, 1);
  add_flow(3, 6);
  run_for(100ms);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kBudget / 10.0));
  EXPECT_THAT(get_rate(3, 6), is_nearly(kBudget));
}

TEST_F(BudgetAllocatorTest, HigherPriorityPreemptsAndThenReturnsTheRate) {
  add_flow(0, 1, /*priority=*/3);
  run_for(100ms);
  add_flow(2, 1, /*priority=*/0);
  run_for(100ms);
  EXPECT_EQ(get_rate(0, 1), 0);
  EXPECT_THAT(get_rate(2, 1), is_nearly(kBudget));
  allocator_->clear_demand({DiskId{2}, DiskId{1}});
  run_for(100ms);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kBudget));
}

TEST_F(BudgetAllocatorTest, ReusesRateOfUnreachableSourceOnlyAfterExpiry) {
  add_flow(0, 1);
  run_for(100ms);
  sources_[0].is_reachable = false;
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  add_flow(2, 1);
  run_for(kRateLeaseDuration);
  EXPECT_EQ(get_rate(2, 1), 0);
  run_for(500ms);
  EXPECT_THAT(get_rate(2, 1), is_nearly(kBudget));
}

TEST_F(BudgetAllocatorTest, KeepsRoomForSilentSourceUntilItsClockHasPassedTheLease) {
  constexpr uint64_t kLowBudget = 64 * kKiB;
  set_budgets({kLowBudget, kBudget, kBudget});
  add_flow(0, 1);
  run_for(100ms);
  const double full_rate = get_rate(0, 1);
  sources_[0].is_reachable = false;
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  add_flow(2, 1);
  run_for(1min);
  // The burst may have been sent within the last 10 s.
  sources_[0].heartbeat_time += kRateLeaseDuration + 10s;
  run_for(1s);
  EXPECT_THAT(10 * (full_rate - get_rate(2, 1)),
              AllOf(Ge(0.1 * full_rate + kBlockBytes), Le(0.25 * full_rate)));
  sources_[0].heartbeat_time += 2s;
  run_for(1s);
  EXPECT_EQ(get_rate(2, 1), full_rate);
}

class ZoneShareTest : public BudgetAllocatorTest {
 protected:
  ZoneShareTest() {
    set_budgets({10 * kBudget, 10 * kBudget, kBudget});
    allocator_->set_zone_share(0.5);
    run_for(1s);
  }

  ZoneUse measure_use() const { return allocator_->measure_zone_use(); }
};

TEST_F(ZoneShareTest, LimitsOnlyTheFlowsBetweenZones) {
  add_flow(0, 1);
  add_flow(2, 5);
  run_for(1s);
  EXPECT_THAT(get_rate(0, 1), is_nearly(0.5 * kBudget));
  EXPECT_THAT(get_rate(2, 5), is_nearly(10 * kBudget));
}

TEST_F(ZoneShareTest, UnusedShareIsHeldOnlyUntilItIsLowered) {
  EXPECT_EQ(measure_use().held_share, 0.5);
  allocator_->set_zone_share(0.1);
  EXPECT_EQ(measure_use().held_share, 0.1);
}

TEST_F(ZoneShareTest, UsedShareIsHeldUntilItsSourcesHaveSlowedDown) {
  add_flow(0, 1);
  add_flow(1, 0);
  run_for(1s);
  sources_[0].is_reachable = false;
  allocator_->set_zone_share(0.1);
  run_for(1s);
  EXPECT_GT(measure_use().held_share, 0.48);
  sources_[0].is_reachable = true;
  run_for(100ms);
  EXPECT_NEAR(measure_use().held_share, 0.1, 1e-3);
}

TEST_F(ZoneShareTest, NewLeaderHoldsEverythingUntilTheEarlierLeasesHaveExpired) {
  start_leader();
  allocator_->set_zone_share(0.1);
  run_for(kRateLeaseDuration);
  EXPECT_EQ(measure_use().held_share, 1);
  run_for(1s);
  EXPECT_EQ(measure_use().held_share, 0.1);
}

TEST_F(ZoneShareTest, FrozenFlowStaysHeldInFull) {
  add_flow(0, 1);
  run_for(1s);
  const double lease_share = 2 * get_rate(0, 1) / 10 / kBudget;
  sources_[0].is_reachable = sources_[1].is_reachable = false;
  allocator_->set_zone_share(0.01);
  for (int step = 0; step < 3000; ++step) {
    run_for(10ms);
    ASSERT_GT(measure_use().held_share, lease_share);
  }
  EXPECT_GT(measure_use().silent_share, lease_share);
  EXPECT_GE(measure_use().held_share, measure_use().silent_share);
  EXPECT_LT(measure_use().held_share, 0.15);
}

TEST_F(ZoneShareTest, DemandIsWhatTheOtherBudgetsAllow) {
  set_budgets({kBudget / 10, kBudget, kBudget});
  add_flow(0, 3, to_integer(FillPriority::kReplay));
  EXPECT_EQ(measure_use().demand, 0);
  add_flow(0, 1, to_integer(FillPriority::kReplay));
  add_flow(0, 2, to_integer(FillPriority::kReplay));
  add_flow(3, 4, to_integer(FillPriority::kDrain));
  EXPECT_NEAR(measure_use().urgent_demand, 0.1, 1e-6);
  EXPECT_NEAR(measure_use().demand, 0.2, 1e-6);
}

TEST_F(BudgetAllocatorTest, SilentSourceDoesNotExhaustLoweredBudget) {
  add_flow(0, 1);
  run_for(100ms);
  sources_[0].is_reachable = false;
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  add_flow(2, 1);
  set_budgets({kMiB, kBudget, kBudget});
  run_for(5s);
  EXPECT_THAT(get_rate(2, 1), is_nearly(0.9 * kMiB));
  start_leader();
  add_flow(2, 1);
  run_for(5s);
  EXPECT_THAT(get_rate(2, 1), is_nearly(0.9 * kMiB));
}

TEST_F(BudgetAllocatorTest, SilentLeaseKeepsItsShareOfALoweredBudget) {
  add_flow(0, 1);
  run_for(100ms);
  const double silent_bytes = get_rate(0, 1) * to_seconds(kRateLeaseDuration - 100ms);
  sources_[0].is_reachable = sources_[1].is_reachable = false;
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  add_flow(2, 13);
  set_budgets({kBudget - kMiB, kBudget - kMiB, kBudget - kMiB});
  run_for(5s);
  EXPECT_LE(1.04 * (get_rate(2, 13) + silent_bytes / 10), kBudget - kMiB);
}

// A later leader limits a ceiling to the budgets in its record.
TEST_F(BudgetAllocatorTest, RaisedBudgetIsLeasedOnlyOnceItIsRecorded) {
  add_flow(0, 1);
  run_for(100ms);
  max_applied_index_ = log_index_;
  constexpr uint64_t kRaisedBudget = kBudget * 5 / 4;
  set_budgets({kRaisedBudget, kRaisedBudget, kRaisedBudget});
  run_for(3s);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kBudget));
  max_applied_index_ = UINT64_MAX;
  run_for(1s);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kRaisedBudget));
}

TEST_F(BudgetAllocatorTest, RateIsLeasedOnlyWhileItsCeilingIsRecorded) {
  max_applied_index_ = log_index_;
  add_flow(0, 1);
  run_for(1s);
  EXPECT_EQ(get_rate(0, 1), 0);
  max_applied_index_ = UINT64_MAX;
  run_for(1min);
  EXPECT_THAT(get_rate(0, 1), is_nearly(kBudget));
  EXPECT_EQ(log_index_, 1U);
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  run_for(2s);
  EXPECT_TRUE(ceilings_.empty());
}

TEST_F(BudgetAllocatorTest, LaterLeadersChargeTheWholeLeaseWhileBothEndsAreSilent) {
  add_flow(0, 1);
  run_for(100ms);
  const double full_rate = get_rate(0, 1);
  sources_[0].is_reachable = sources_[1].is_reachable = false;
  const auto measure_share_of_new_leader = [&] {
    start_leader();
    add_flow(2, 13);
    run_for(10s);
    return get_rate(2, 13) / full_rate;
  };
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(measure_share_of_new_leader(), AllOf(Ge(0.75), Le(0.8)));
  }
  sources_[1].is_reachable = true;
  run_for(20s);
  EXPECT_THAT(get_rate(2, 13) / full_rate, AllOf(Ge(0.98), Le(0.99)));
  sources_[0].is_lost = true;
  EXPECT_EQ(measure_share_of_new_leader(), 1);
}

TEST_F(BudgetAllocatorTest, OpposingFlowWaitsUntilItsRepliesFit) {
  add_flow(0, 1);
  run_for(100ms);
  sources_[0].is_reachable = false;
  add_flow(1, 0);
  run_for(1s);
  EXPECT_EQ(get_rate(1, 0), 0);
  sources_[0].is_reachable = true;
  run_for(1s);
  EXPECT_THAT(get_rate(1, 0), is_nearly(0.975 * kBudget));
}

TEST_F(BudgetAllocatorTest, SlowOpposingFlowKeepsRoomForRepliesToSmallFrames) {
  set_budgets({64 * kKiB, 10 * kBudget, 100 * kBudget});
  add_flow(0, 1);
  run_for(1s);
  const double unopposed_rate = get_rate(0, 1);
  add_flow(1, 0);
  run_for(1s);
  // The reply to a one-block fill and the acknowledgements are about a tenth of its size.
  EXPECT_THAT((unopposed_rate - get_rate(0, 1)) / get_rate(1, 0), AllOf(Ge(0.09), Le(0.13)));
}

TEST_F(BudgetAllocatorTest, RepliesKeepTheirRoomUntilTheOpposingLeaseExpires) {
  add_flow(0, 1);
  add_flow(1, 0);
  run_for(100ms);
  const double shared_rate = get_rate(1, 0);
  sources_[0].is_reachable = false;
  allocator_->clear_demand({DiskId{0}, DiskId{1}});
  run_for(1s);
  EXPECT_EQ(get_rate(1, 0), shared_rate);
  run_for(2s);
  EXPECT_GT(get_rate(1, 0), 1.02 * shared_rate);
}

TEST_F(BudgetAllocatorTest, NewLeaderWaitsOutTheOldLeases) {
  add_flow(0, 1);
  run_for(1s);
  start_leader();
  add_flow(2, 1);
  run_for(kRateLeaseDuration);
  EXPECT_EQ(get_rate(0, 1), 0);
  EXPECT_EQ(get_rate(2, 1), 0);
  run_for(1s);
  EXPECT_THAT(get_rate(2, 1), is_nearly(kBudget));
}

TEST_F(BudgetAllocatorTest, ZeroBudgetPausesAtOnce) {
  add_flow(0, 1);
  run_for(100ms);
  set_budgets({0, kBudget, kBudget});
  run_for(10ms);
  EXPECT_EQ(get_rate(0, 1), 0);
}

TEST_F(BudgetAllocatorTest, TinyBudgetRunsOnlyTheOldestFlow) {
  set_budgets({20 * kKiB, kBudget, kBudget});
  for (const uint64_t source : {5, 2, 3}) add_flow(source, 1);
  run_for(100ms);
  EXPECT_GT(get_rate(5, 1), 18 * kKiB / 1.04);
  EXPECT_EQ(get_rate(2, 1) + get_rate(3, 1), 0);
}

TEST_F(BudgetAllocatorTest, HoldsBudgetsUnderRandomChurnDelaysAndFailovers) {
  set_budgets({kBudget, kBudget * 3 / 2, kBudget * 2});
  std::mt19937_64 random(1);
  for (int step = 0; step < 5000 && !HasFatalFailure(); ++step) {
    const uint64_t source = random() % kDiskCount;
    const uint64_t target = (source + 1 + random() % 5) % kDiskCount;
    if (random() % 3 == 0) {
      add_flow(source, target, random() % 3, static_cast<double>(1 + random() % 1000));
    } else {
      allocator_->clear_demand({DiskId{source}, DiskId{target}});
    }
    if (random() % 10 == 0) sources_[source].is_reachable = random() % 4 != 0;
    if (random() % 20 == 0) can_send_ = random() % 5 != 0;
    if (step % 1500 == 1499) start_leader();
    run_for(10ms);
    expect_budgets_held();
  }
}

TEST_F(BudgetAllocatorTest, RepairsShareALinkWithFillsUntilTheirDemandExpires) {
  set_budgets({4 * kMiB, kBudget, kBudget});
  add_flow(0, 1, /*priority=*/3);
  for (int count = 0; count < 3; ++count) {
    allocator_->renew_repair_demand({DiskId{0}, DiskId{2}},
                                    BudgetLinks::get_path(locations_[0], locations_[2]), now_);
    run_for(1s);
    expect_budgets_held();
  }
  EXPECT_THAT(get_rate(0, 1), is_nearly(2 * kMiB));
  EXPECT_THAT(get_rate(0, 2), is_nearly(2 * kMiB));
  run_for(2s);
  EXPECT_THAT(get_rate(0, 1), is_nearly(4 * kMiB));
  EXPECT_EQ(get_rate(0, 2), 0);
}

}  // namespace
}  // namespace buddy
