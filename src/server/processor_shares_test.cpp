#include "server/processor_shares.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

using enum ProcessorAdvice;

class ProcessorSharesTest : public testing::Test {
 protected:
  static constexpr VolumeId kQuiet{1};
  static constexpr VolumeId kManyRequests{2};
  static constexpr VolumeId kLargeRequests{3};

  // Runs 200 ms intervals, and returns the advice for those three volumes.
  std::array<ProcessorAdvice, 3> run_intervals(int interval_count, double utilization,
                                               LoadLevel level) {
    for (int interval = 0; interval < interval_count; ++interval) {
      shares_.record_request(kQuiet, 128 * kKiB);
      for (int count = 0; count < 300; ++count) shares_.record_request(kManyRequests, kBlockBytes);
      for (int count = 0; count < 10; ++count) shares_.record_request(kLargeRequests, kMiB);
      shares_.update_shares({200ms, utilization}, level);
    }
    return {shares_.get_advice(kQuiet), shares_.get_advice(kManyRequests),
            shares_.get_advice(kLargeRequests)};
  }

  ProcessorShares shares_;
};

TEST_F(ProcessorSharesTest, OnlyVolumesAboveTheMeanYieldAndOnlyDuringASaturation) {
  EXPECT_EQ(run_intervals(20, 0.3, LoadLevel::kBusy), (std::array{kSpare, kSpare, kSpare}));
  EXPECT_EQ(run_intervals(20, 0.6, LoadLevel::kBusy), (std::array{kBusy, kBusy, kBusy}));
  EXPECT_EQ(run_intervals(1, 1, LoadLevel::kBusy), (std::array{kBusy, kAboveShare, kAboveShare}));
  EXPECT_EQ(run_intervals(20, 0.6, LoadLevel::kSaturated),
            (std::array{kBusy, kAboveShare, kAboveShare}));
  EXPECT_EQ(run_intervals(20, 0.3, LoadLevel::kSaturated), (std::array{kSpare, kSpare, kSpare}));
}

TEST_F(ProcessorSharesTest, OnlyActiveVolumeNeverYields) {
  run_intervals(10, 1, LoadLevel::kSaturated);
  for (int interval = 0; interval < 100; ++interval) {
    shares_.record_request(kManyRequests, kMiB);
    shares_.update_shares({200ms, /*utilization=*/1}, LoadLevel::kSaturated);
  }
  EXPECT_EQ(shares_.get_advice(kManyRequests), kBusy);
}

}  // namespace
}  // namespace buddy
