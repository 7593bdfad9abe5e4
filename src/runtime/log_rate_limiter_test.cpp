#include "runtime/log_rate_limiter.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(LogRateLimiterTest, SummarizesAStormWithoutHidingOtherEvents) {
  std::vector<std::string> lines;
  LogRateLimiter limiter([&](LogLevel, std::string_view event, std::string_view fields) {
    lines.push_back(fmt::format("{} {}", event, fields));
  });
  for (int volume = 1; volume <= 100'000; ++volume) {
    limiter.write_record(LogLevel::kInfo, "degraded", fmt::format("volume={}", volume));
  }
  limiter.write_record(LogLevel::kError, "disk_failed", "disk=1");
  limiter.finish_interval();
  limiter.write_record(LogLevel::kInfo, "degraded", "volume=7");

  ASSERT_EQ(lines.size(), LogRateLimiter::kMaxRecordsPerInterval + 3);
  EXPECT_EQ(lines.end()[-3], "disk_failed disk=1");
  EXPECT_EQ(lines.end()[-2], "degraded suppressed_count=99980 last: volume=100000");
  EXPECT_EQ(lines.end()[-1], "degraded volume=7");
}

}  // namespace
}  // namespace buddy
