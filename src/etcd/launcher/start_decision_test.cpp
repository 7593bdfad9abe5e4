#include "etcd/launcher/start_decision.h"

#include <algorithm>
#include <array>
#include <utility>

#include <gtest/gtest.h>

namespace buddy {
namespace {

using enum MemberState;
using Members = std::array<MemberReport, 3>;

StartAction decide_for_member(const Members& members, size_t index) {
  return decide_start(members[index], {members[(index + 1) % 3], members[(index + 2) % 3]}).action;
}

MemberReport make_authorized(const std::string& name, uint64_t token) {
  return {.name = name, .state = kEmptyAuthorized, .bootstrap_token = token};
}

// Lets every launcher decide, starting with `first_index`, until none changes its state.
void start_members(Members& members, size_t first_index) {
  for (size_t step = first_index; step < first_index + 9; ++step) {
    MemberReport& member = members[step % 3];
    if (member.state == kProven) member.state = kRunning;  // A launcher of an earlier release.
    if (member.state == kUnreachable || member.state == kRunning) continue;
    if (decide_for_member(members, step % 3) == StartAction::kRestart) member.state = kRunning;
  }
}

// Member 0 has been rolled back, and member 1 alone still has the committed entry 5.
TEST(StartDecisionTest, NoMajorityWithoutTheCommittedEntryCanElectALeader) {
  const std::array states = {kUnreachable, kUnproven, kProven, kRunning};
  for (size_t variant = 0; variant < 4 * 4 * 3 * 3 * 3; ++variant) {
    size_t digits = variant;
    const auto take_digit = [&](size_t base) {
      return std::exchange(digits, digits / base) % base;
    };
    Members members = {{{"b", kUnproven, {1, 2 + take_digit(3)}},
                        {"a", states[take_digit(4)], {1, 5}},
                        {"c", states[take_digit(4)], {1, 2 + take_digit(3)}}}};
    const bool are_all_reachable =
        members[1].state != kUnreachable && members[2].state != kUnreachable;
    start_members(members, take_digit(3));

    EXPECT_FALSE(members[0].state == kRunning && members[2].state == kRunning) << variant;
    if (are_all_reachable) {
      EXPECT_EQ(std::ranges::count(members, kRunning, &MemberReport::state), 2) << variant;
    }
  }
}

TEST(StartDecisionTest, VouchingWaivesOnlyTheWaitForUnreachableMembers) {
  Members members = {{{"a", kUnproven, {1, 3}, /*is_vouched=*/true},
                      {"b", kUnproven, {1, 2}},
                      {"c", kUnproven, {1, 5}}}};
  EXPECT_EQ(decide_for_member(members, 0), StartAction::kWait);
  members[2].state = kUnreachable;
  start_members(members, 0);
  EXPECT_EQ(members[0].state, kRunning);
  EXPECT_EQ(members[1].state, kUnproven);
}

TEST(StartDecisionTest, BootstrapNeedsEveryMemberAuthorized) {
  for (const MemberState state : {kUnreachable, kEmpty, kUnproven, kProven, kRunning}) {
    EXPECT_EQ(
        decide_for_member({{make_authorized("a", 7), make_authorized("b", 7), {"c", state}}}, 0),
        StartAction::kWait);
  }
  const Members forming = {
      {make_authorized("a", 7), {"b", kBootstrapping}, make_authorized("c", 7)}};
  EXPECT_EQ(decide_for_member(forming, 0), StartAction::kBootstrap);
  EXPECT_EQ(decide_for_member({{{"a", kEmpty}, {"b", kEmpty}, {"c", kEmpty}}}, 0),
            StartAction::kWait);
}

TEST(StartDecisionTest, MembersBootstrapOnlyWithOneToken) {
  for (size_t variant = 0; variant < 27; ++variant) {
    Members members = {make_authorized("a", variant % 3), make_authorized("b", variant / 3 % 3),
                       make_authorized("c", variant / 9)};
    const auto has_one_token = [&] {
      const uint64_t token = members[0].bootstrap_token;
      return token != 0 && std::ranges::count(members, token, &MemberReport::bootstrap_token) == 3;
    };
    for (size_t step = 0; step < 6; ++step) {
      const size_t index = 2 - step % 3;
      EXPECT_EQ(decide_for_member(members, index) == StartAction::kBootstrap, has_one_token());
      members[index].bootstrap_token = choose_bootstrap_token(
          members[index], {members[(index + 1) % 3], members[(index + 2) % 3]}, 100 + step);
    }
    EXPECT_TRUE(has_one_token()) << variant;
  }
}

TEST(StartDecisionTest, DiskOfAnotherClusterNeitherStartsNorDelaysTheMajority) {
  for (size_t first_index = 0; first_index < 3; ++first_index) {
    Members members = {
        {{.name = "a", .state = kUnproven, .position = {9, 9}, .cluster_identifier = 1},
         {.name = "b", .state = kUnproven, .position = {2, 5}, .cluster_identifier = 2},
         {.name = "c", .state = kUnproven, .position = {2, 4}, .cluster_identifier = 2}}};
    start_members(members, first_index);
    EXPECT_EQ(members[0].state, kUnproven);
    EXPECT_EQ(std::ranges::count(members, kRunning, &MemberReport::state), 2);
  }
}

}  // namespace
}  // namespace buddy
