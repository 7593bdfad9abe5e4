#include "bench/traffic.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(TrafficTest, RatesSumToTotalAndAreSkewed) {
  std::vector<double> rates;
  for (const VolumeRate& rate : assign_volume_rates({.requests_per_second = 533'000}, 150'000)) {
    rates.push_back(rate.mean_per_second);
  }
  std::ranges::sort(rates, std::greater());
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 533'000, 1);
  EXPECT_NEAR(std::reduce(rates.begin(), rates.begin() + 1500) / 533'000, 0.37, 0.03);
  EXPECT_LE(rates.front(), kMaxVolumeRequestsPerSecond);
}

TEST(TrafficTest, CappedVolumesLeaveTheirShareToOthers) {
  double total = 0;
  for (const VolumeRate& rate : assign_volume_rates({.requests_per_second = 25'000}, 10)) {
    EXPECT_LE(rate.mean_per_second, kMaxVolumeRequestsPerSecond);
    total += rate.mean_per_second;
  }
  EXPECT_NEAR(total, 25'000, 1);
}

TEST(TrafficTest, BurstsPreserveMeanRate) {
  TrafficRandom random(1);
  ArrivalProcess arrivals({.mean_per_second = 1, .is_bursty = true}, random);
  std::vector<int> counts(500'000);
  for (size_t second = 0; (second = arrivals.generate_arrival(random) / 1s) < counts.size();) {
    ++counts[second];
  }
  EXPECT_NEAR(std::reduce(counts.begin(), counts.end()), 500'000, 50'000);
  EXPECT_GT(std::ranges::max(counts), 100);
}

TEST(TrafficTest, HotBlocksGetTheirShareOfRequests) {
  constexpr size_t kBlockCount = 10'000;
  constexpr double kRequestCount = 1e6;
  TrafficRandom random(1);
  const TrafficOptions options;
  AccessGenerator accesses(options, kBlockCount * kBenchSectorsPerBlock, random);
  std::vector<int> counts(kBlockCount);
  for (int index = 0; index < kRequestCount; ++index) {
    ++counts.at(accesses.generate_range(random).first / kBenchSectorsPerBlock);
  }
  std::ranges::sort(counts, std::greater());
  EXPECT_NEAR(std::reduce(counts.begin(), counts.begin() + 100) / kRequestCount, 0.25, 0.02);
  EXPECT_NEAR(std::reduce(counts.begin(), counts.begin() + 1000) / kRequestCount, 0.55, 0.02);
}

}  // namespace
}  // namespace buddy
