#include <utility>

#include <gtest/gtest.h>

#include "control/testing/fake_cluster.h"
#include "rpc/timing.h"
#include "simulator/known_miss.h"

namespace buddy::control_testing {
namespace {

// At this size, 32 members at a time may probe every server.
constexpr size_t kServerCount = 512;

// Members that reach the leader but none of their peers.
class CandidateProbesTest : public testing::Test, public FakeCluster {
 protected:
  struct Member {
    FakeServer* server;
    const Volume* volume;
    size_t fleet_probe_count = 0;
  };

  explicit CandidateProbesTest(size_t server_count = kServerCount) : FakeCluster(server_count) {
    create_volumes("v", 200);
    std::map<DiskId, const Volume*> volumes_by_primary;
    for (const auto& [id, volume] : get_state().volumes)
      volumes_by_primary[volume.primary] = &volume;
    for (const auto& [disk, volume] : volumes_by_primary)
      members.push_back({&get_server(disk), volume});
  }

  // The first `member_count` members repeat their reports for `duration`, always in the same order.
  void send_reports(size_t member_count, Duration duration) {
    CHECK_LE(member_count, members.size());
    const std::span senders(members.data(), member_count);
    for (Duration elapsed{}; elapsed < duration; elapsed += kHeartbeatInterval) {
      for (const Member& member : senders) {
        member.server->received.Clear();
        member.server->send(parse_message<proto::ServerMessage>(
            "partner_requests <volume: {} known_epoch: {} attempt: {} {}> "
            "unreachable_peers: [{}, {}]",
            member.volume->id, member.volume->epoch, ++last_attempt, kUnreachablePartner,
            member.volume->buddy, members.back().server->get_disk()));
        world.run_for(1ms);
      }
      world.run_for(kHeartbeatInterval - 1ms * static_cast<int64_t>(member_count));
      for (Member& member : senders) {
        if (std::cmp_equal(member.server->received.probed_disks_size(),
                           get_state().servers.size() - 1))
          ++member.fleet_probe_count;
      }
    }
  }

  std::vector<Member> members;
  uint64_t last_attempt = 1000;
};

TEST_F(CandidateProbesTest, EveryWaitingMemberGetsItsTurn) {
  const auto count_probing_members = [&] {
    return std::ranges::count_if(members, &Member::fleet_probe_count);
  };
  send_reports(/*member_count=*/80, 4s);
  EXPECT_EQ(count_probing_members(), 32);
  send_reports(/*member_count=*/80, 11s);
  EXPECT_EQ(count_probing_members(), 80);
}

// A member whose only reachable server is outside its rack and its partners stalls until it probes.
TEST_F(CandidateProbesTest, EveryMemberProbesTheFleetWithinTheStallBound) {
  constexpr int kMemberCount = 33;
  send_reports(kMemberCount, kStallBound);
  const int64_t probing_count = std::ranges::count_if(members, &Member::fleet_probe_count);
  ASSERT_GE(probing_count, kMemberCount - 1);
  check_known_failure(probing_count == kMemberCount,
                      "the leader starts at most 16,384 probe connections per 5 s");
}

TEST_F(CandidateProbesTest, RepeatedProbesDoNotDelayTheFirstOfAnotherMember) {
  send_reports(/*member_count=*/32, 8s);
  send_reports(/*member_count=*/33, 1600ms);
  EXPECT_EQ(members[32].fleet_probe_count, 1U);
}

class RecommendedCellProbesTest : public CandidateProbesTest {
 protected:
  RecommendedCellProbesTest() : CandidateProbesTest(/*server_count=*/256) {}
};

TEST_F(RecommendedCellProbesTest, BudgetLimitsTheMembersThatProbeEveryServer) {
  send_reports(/*member_count=*/100, 4s);
  EXPECT_EQ(std::ranges::count_if(members, &Member::fleet_probe_count), 16'384 / 256);
}

}  // namespace
}  // namespace buddy::control_testing
