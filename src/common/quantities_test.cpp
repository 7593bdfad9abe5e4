#include "common/quantities.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buddy {
namespace {

TEST(QuantitiesTest, ParsesBinaryAndDecimalSizes) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("1G"), kGiB);
  EXPECT_EQ(parse_size("1g"), kGiB);
  EXPECT_EQ(parse_size(" 2 GiB "), 2 * kGiB);
  EXPECT_EQ(parse_size("1.5T"), 1536 * kGiB);
  EXPECT_EQ(parse_size("500GB"), 500'000'000'000);
  EXPECT_EQ(parse_size("0.1GB"), 100'000'000);
  EXPECT_EQ(parse_size("9007199254740993"), 9007199254740993);
}

TEST(QuantitiesTest, RejectsInvalidSizesAndNamesTheValue) {
  for (const char* text : {"", "G", "-1G", "1X", "1.5", "1,5G", "1.2.3M", "8E", "1G1", "1Gbit"}) {
    const auto result = parse_size(text);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(QuantitiesTest, ParsesRatesInBytesAndBits) {
  EXPECT_EQ(parse_rate("0"), 0);
  EXPECT_EQ(parse_rate("10MiB/s"), 10 * kMiB);
  EXPECT_EQ(parse_rate("10M"), 10 * kMiB);
  EXPECT_EQ(parse_rate("10 MB/s"), 10'000'000);
  EXPECT_EQ(parse_rate("1Gbit/s"), 125'000'000);
  EXPECT_EQ(parse_rate("8Mbps"), 1'000'000);
  EXPECT_FALSE(parse_rate("10MiB/h"));
}

TEST(QuantitiesTest, RefusesUnitsThatMayMeanBitsOrBytes) {
  for (const char* text : {"10Mb/s", "100mb/s", "1Gb", "1 gb ", "100KBps", "100kBps", "5MBPS",
                           "1Tb/s", "10Mib/s", "10mib", "800b/s", "1Gb/S"}) {
    const auto result = parse_rate(text);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, testing::StartsWith("ambiguous rate"));
  }
  EXPECT_THAT(parse_size("1Gb").error().message, testing::HasSubstr("use GB or GiB"));
  EXPECT_FALSE(parse_size("1Gib"));
  EXPECT_EQ(parse_size("1gb"), 1'000'000'000);
}

TEST(QuantitiesTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("90"), 90s);
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("0.3s"), 300ms);
  EXPECT_EQ(parse_duration("1h 30m"), 90min);
  for (const char* text : {"", "1h30", "-5s", "5 weeks", "999999d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(QuantitiesTest, FormatsForDisplay) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_rate(10 * kMiB), "10 MiB/s");
  EXPECT_EQ(format_duration(1500us), "1.5ms");
  EXPECT_EQ(format_duration(125s), "2m 5s");
  EXPECT_EQ(format_duration(1h), "1h");
}

}  // namespace
}  // namespace buddy
