#include "attachment/endpoint.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

const std::string kDigits = "000102030405060708090a0b0c0d0eff";

TEST(EndpointTest, HasOneSpelling) {
  const std::optional<Endpoint> endpoint = parse_endpoint("my-disk+17-" + kDigits);
  ASSERT_TRUE(endpoint);
  EXPECT_EQ(*endpoint, (Endpoint{"my-disk", VolumeId{17},
                                 std::string("\0\1\2\3\4\5\6\7\10\11\12\13\14\15\16\377", 16)}));
  EXPECT_EQ(format_endpoint(*endpoint), "my-disk+17-" + kDigits);
}

TEST(EndpointTest, RejectsOtherForms) {
  for (const std::string& text : std::vector<std::string>{
           "", "disk", "disk+ro", "disk+17", "disk+17-", "+17-" + kDigits, "disk+0-" + kDigits,
           "disk+017-" + kDigits, "disk+-" + kDigits, "disk+17x-" + kDigits, "disk-" + kDigits,
           "disk+99999999999999999999-" + kDigits, "disk+17-" + kDigits + "0",
           "disk+17-G" + kDigits.substr(1)}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

}  // namespace
}  // namespace buddy
