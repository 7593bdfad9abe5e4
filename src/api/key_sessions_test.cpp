#include "api/key_sessions.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class KeySessionsTest : public testing::Test {
 protected:
  // Returns how many of `count` requests are admitted. They keep running.
  size_t begin_requests(size_t count, const std::string& peer_host, bool has_new_keys) {
    size_t admitted_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const Principal principal{.name = "nova", .serial = has_new_keys ? ++last_serial_ : 0};
      const auto session =
          sessions_.begin_request(derive_key(make_shared_cluster_key({}), principal), peer_host);
      EXPECT_TRUE(session || session.error().status == 429);
      admitted_count += session ? 1 : 0;
    }
    return admitted_count;
  }

  SimulatedWorld world_{1};
  KeySessions sessions_{world_.add_host("api"), /*requests_per_second=*/500};
  uint64_t last_serial_ = 0;
};

TEST_F(KeySessionsTest, NewKeysOfOnePeerKeepNeitherOtherPeersNorKnownKeysOut) {
  ASSERT_EQ(begin_requests(1, "a", /*has_new_keys=*/false), 1U);
  EXPECT_EQ(begin_requests(1000, "a", /*has_new_keys=*/true), 20U);
  EXPECT_EQ(begin_requests(1, "a", /*has_new_keys=*/false), 1U);
  EXPECT_EQ(begin_requests(1, "b", /*has_new_keys=*/true), 1U);
  world_.run_for(1s);
  EXPECT_EQ(begin_requests(1000, "a", /*has_new_keys=*/true), 20U);
}

TEST_F(KeySessionsTest, NewKeysOfAllPeersShareOneRate) {
  size_t admitted_count = 0;
  for (int peer = 0; peer < 1000; ++peer)
    admitted_count += begin_requests(1, std::to_string(peer), /*has_new_keys=*/true);
  EXPECT_EQ(admitted_count, 101U);
}

TEST_F(KeySessionsTest, LimitsTheRunningRequestsOfAKey) {
  EXPECT_EQ(begin_requests(200, "a", /*has_new_keys=*/false), 128U);
}

}  // namespace
}  // namespace buddy
