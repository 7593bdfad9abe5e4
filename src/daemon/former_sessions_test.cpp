#include "daemon/former_sessions.h"

#include <gmock/gmock.h>

#include "common/checksum.h"

namespace buddy {
namespace {

using testing::HasSubstr;

constexpr uint16_t kReader = 1;
constexpr uint16_t kWriter = 2;
constexpr uint16_t kRevoked = 4;
constexpr auto kProcess = "71/1234/0b1c2d3e-0000-4000-8000-000000000000";

// The released layout, by offset.
class SessionBuilder {
 public:
  SessionBuilder(uint16_t version, uint16_t role, const std::string& peer_ids,
                 const std::string& path = "disk") {
    set_number(8, version).set_number(10, role).set_number(12, uint8_t{1});
    set_number(16, uint64_t{5}).set_number(24, uint64_t{9});
    set_text(32, path).set_text(304, peer_ids);
  }

  template <typename Number>
  SessionBuilder& set_number(size_t offset_bytes, Number number) {
    return set_text(offset_bytes, {reinterpret_cast<const char*>(&number), sizeof(number)});
  }
  SessionBuilder& set_text(size_t offset_bytes, const std::string& text) {
    bytes_.replace(offset_bytes, text.size(), text);
    return *this;
  }
  SessionBuilder& set_recorded_key(uint64_t kind) {
    return set_number(408, kind << 62).set_number(500, uint16_t{1});
  }
  SessionBuilder& set_tag(const std::string& tag) { return set_text(432, tag); }

  std::string encode_slot() {
    return set_number(0, compute_checksum(std::as_bytes(std::span(bytes_)).subspan(8))).bytes_;
  }
  std::optional<MarkerRecord> convert_to_marker() {
    return decode_session_file("file", encode_slot()).value().at(0).make_marker();
  }

 private:
  std::string bytes_ = std::string(512, 0);
};

TEST(FormerSessionsTest, RecordedProcessContinuesUnlessItWasRevoked) {
  for (const uint16_t role : {kWriter, kRevoked}) {
    SessionBuilder session(3, role, kProcess);
    session.set_recorded_key(1).set_number(368, 3U).set_number(388, 71U).set_number(392, 4U);
    const MarkerRecord marker = session.set_number(400, uint64_t{1234}).convert_to_marker().value();
    EXPECT_EQ(marker.export_name, "disk");
    EXPECT_EQ(marker.process, (ProcessId{3, 4, 71, 1234}));
    EXPECT_EQ(marker.identity, ExportIdentity{.volume = VolumeId{5}});
    EXPECT_EQ(decode_marker(encode_marker(marker)).value().former_owner, 9);
    EXPECT_EQ(marker.is_revoked, role == kRevoked);
  }
}

TEST(FormerSessionsTest, WritersOfVersions1And2AreRefused) {
  for (const uint16_t version : {1, 2}) {
    const MarkerRecord marker =
        SessionBuilder(version, kWriter, kProcess).convert_to_marker().value();
    EXPECT_TRUE(marker.is_revoked);
    EXPECT_EQ(marker.process.value().pid, 71);
    EXPECT_EQ(marker.process.value().start_ticks, 1234);
    EXPECT_FALSE(SessionBuilder(version, kReader, kProcess).convert_to_marker().value().is_revoked);
  }
}

TEST(FormerSessionsTest, ProxiesAndAddressesAreUnidentified) {
  for (const std::string& peer : {kProcess + std::string("\n70/12"), std::string("address ::1")}) {
    EXPECT_FALSE(SessionBuilder(2, kWriter, peer).convert_to_marker().value().process);
  }
  const auto marker = SessionBuilder(3, kWriter, kProcess).set_recorded_key(3).convert_to_marker();
  EXPECT_FALSE(marker.value().process || marker.value().is_revoked);
}

TEST(FormerSessionsTest, OnlyTheDirectUsersOfATagAreRecognizedByTheirProcess) {
  SessionBuilder relayed(3, kWriter, kProcess + std::string("\n70/12"));
  EXPECT_FALSE(relayed.set_tag("vm").set_recorded_key(2).convert_to_marker().value().process);
  SessionBuilder session(3, kWriter, kProcess);
  const MarkerRecord user = session.set_tag("vm").set_recorded_key(2).convert_to_marker().value();
  EXPECT_EQ(user.process.value().pid, 71);
  EXPECT_FALSE(user.is_revoked);
  const MarkerRecord marker = session.set_recorded_key(1).convert_to_marker().value();
  EXPECT_EQ(marker.export_name, "disk+vm");
  EXPECT_TRUE(marker.is_revoked);
}

TEST(FormerSessionsTest, SnapshotKeepsItsSequence) {
  const auto marker = SessionBuilder(2, kReader, kProcess, "disk@a").convert_to_marker();
  EXPECT_EQ(marker.value().identity, (ExportIdentity{0, VolumeId{5}, 9}));
}

TEST(FormerSessionsTest, DamageIsReported) {
  const std::string zero_slot(512, 0);
  std::string slot = SessionBuilder(2, kWriter, kProcess).encode_slot();
  EXPECT_EQ(decode_session_file("file", zero_slot + slot).value().size(), 1);
  slot[40] = 'x';
  const std::string counting_slot =
      SessionBuilder(3, kWriter, kProcess).set_number(14, uint16_t{1}).encode_slot();
  for (const std::string& content :
       {slot, zero_slot + counting_slot, SessionBuilder(4, kWriter, kProcess).encode_slot()}) {
    EXPECT_THAT(decode_session_file("file", content).error().message,
                HasSubstr("record 0 of file"));
  }
}

}  // namespace
}  // namespace buddy
