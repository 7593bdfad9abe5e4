#include "etcd/launcher/unapplied_append.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

namespace buddy {
namespace {

std::string encode_field(int number, const std::string& content) {
  google::protobuf::UnknownFieldSet fields;
  fields.AddLengthDelimited(number, content);
  std::string encoded;
  fields.SerializeToString(&encoded);
  return encoded;
}

std::string encode_append(const std::string& head, const std::string& marker = "") {
  const auto encode_comparison = [](const std::string& key, const std::string& value) {
    return encode_field(1, encode_field(3, key) + encode_field(7, value));
  };
  return encode_field(6, encode_comparison("head", head) + encode_comparison("truncated", marker));
}

class UnappliedAppendTest : public testing::Test {
 protected:
  UnappliedAppendFinder finder_{{{"head", "current"}, {"truncated", ""}}};
};

TEST_F(UnappliedAppendTest, FindsTheFirstAppendWhoseComparisonsAllHold) {
  finder_.add_entry(1, encode_append("previous"));
  finder_.add_entry(2, encode_append("current", "marker"));
  finder_.add_entry(3, encode_field(6, encode_field(2, "an unconditional operation")));
  EXPECT_EQ(finder_.get_append_index(), std::nullopt);
  finder_.add_entry(4, encode_append("current"));
  finder_.add_entry(5, encode_append("current"));
  EXPECT_EQ(finder_.get_append_index(), 4U);
}

TEST_F(UnappliedAppendTest, IgnoresAnOverwrittenAppend) {
  finder_.add_entry(1, encode_append("current"));
  finder_.add_entry(2, "");
  finder_.add_entry(2, "");
  EXPECT_EQ(finder_.get_append_index(), 1U);
  finder_.add_entry(1, "");
  EXPECT_EQ(finder_.get_append_index(), std::nullopt);
}

}  // namespace
}  // namespace buddy
