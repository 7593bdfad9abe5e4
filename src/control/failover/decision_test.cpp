#include "control/failover/decision.h"

#include <array>
#include <vector>

#include <gtest/gtest.h>

#include "health/stall_bound.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr std::array kHealths = {Health::kHealthy, Health::kDegraded, Health::kBlocked,
                                 Health::kUnreachable};
constexpr std::array kBooleans = {false, true};

// One member's true state.
struct Side {
  Health health = Health::kHealthy;
  bool is_complete = true;
  bool is_heard = true;
  bool is_restarted = false;
  std::optional<Candidate> replacement;

  bool can_report() const { return is_heard && health != Health::kUnreachable; }
};

// The true state of a volume. Index 0 is the primary.
struct World {
  std::array<Side, 2> sides;
  Health link_health = Health::kHealthy;
  Health client_health = Health::kHealthy;
  bool has_epoch_ended = false;
  int last_proposer = -1;

  Health get_partner_health(size_t index) const {
    return std::max(link_health, sides[1 - index].health);
  }
  Health get_primary_health(size_t index) const {
    return std::max(sides[index].health,
                    index == 0 ? std::min(client_health, Health::kBlocked) : Health::kHealthy);
  }

  Member make_member(size_t index, Duration age) const {
    const Side& side = sides[index];
    Member member{side.health, side.is_complete, index == 0, side.is_heard,
                  last_proposer == static_cast<int>(index)};
    const PairReport report{.has_epoch_ended = has_epoch_ended,
                            .partner_health = get_partner_health(index),
                            .client_health = index == 1 ? client_health : Health::kHealthy,
                            .is_primary_incomplete = !sides[0].is_complete,
                            .is_restarted = side.is_restarted,
                            .age = age};
    if (side.can_report() && report.is_needed())
      member.report = {.pair = report, .replacement = side.replacement};
    return member;
  }

  Situation make_situation(size_t index, Duration age = kAttemptTimeout) const {
    return {.sender = make_member(index, age), .other = make_member(1 - index, age)};
  }

  Decision decide(size_t index, Duration age = kAttemptTimeout) const {
    const Situation situation = make_situation(index, age);
    return situation.sender.report ? choose_configuration(situation) : Decision::kKeep;
  }

  // The health that a client would get, or kUnreachable if that pair serves nothing.
  Health rate_outcome(size_t index, Decision decision) const {
    if (!sides[index].is_complete) return Health::kUnreachable;
    const Health buddy_health =
        decision == Decision::kReplacePartner
            ? sides[index].replacement.value_or(Candidate{Health::kUnreachable}).health
            : get_partner_health(index);
    return std::max(get_primary_health(index), buddy_health);
  }
  Health rate_current_pair() const {
    return has_epoch_ended ? Health::kUnreachable : rate_outcome(0, Decision::kKeep);
  }
};

bool is_grant(Decision decision) {
  return decision == Decision::kRenewPair || decision == Decision::kReplacePartner;
}

std::vector<Side> list_sides() {
  std::vector<Side> sides;
  for (const Health health : kHealths) {
    for (unsigned bits = 0; bits < 8; ++bits) {
      const Side side{health, (bits & 1U) != 0, (bits & 2U) != 0, (bits & 4U) != 0};
      sides.push_back(side);
      for (const Health replacement_health : {Health::kHealthy, Health::kDegraded}) {
        sides.emplace_back(side).replacement =
            Candidate{.health = replacement_health, .has_disk_lagged = true};
      }
    }
  }
  return sides;
}

template <typename Visitor>
void visit_worlds(const Visitor& visit) {
  const std::vector<Side> sides = list_sides();
  for (size_t index = 0; index < sides.size() * sides.size(); ++index) {
    World world{{sides[index / sides.size()], sides[index % sides.size()]}};
    const bool has_restart = world.sides[0].is_restarted || world.sides[1].is_restarted;
    for (const Health link_health : {Health::kHealthy, Health::kDegraded, Health::kUnreachable}) {
      for (const Health client_health :
           {Health::kHealthy, Health::kDegraded, Health::kUnreachable}) {
        for (const bool has_epoch_ended : kBooleans) {
          world.link_health = link_health;
          world.client_health = client_health;
          world.has_epoch_ended = has_epoch_ended || has_restart;
          for (world.last_proposer = -1; world.last_proposer < 2; ++world.last_proposer) {
            visit(world);
            if (testing::Test::HasFailure()) FAIL() << "sides " << index;
          }
        }
      }
    }
  }
}

// Visits each member's report, with whether the current pair serves writes as far as the reports
// tell.
template <typename Visitor>
void visit_situations(const Visitor& visit) {
  visit_worlds([&](World world) {
    if (!world.sides[1].can_report()) world.client_health = Health::kHealthy;
    for (const size_t index : {0, 1}) {
      if (const Situation situation = world.make_situation(index); situation.sender.report)
        visit(situation, world.rate_current_pair() <= Health::kDegraded);
    }
  });
}

// Applies every grant that the two reports get. Returns the resulting health.
Health settle(const World& world) {
  for (const size_t index : {0, 1}) {
    if (const Decision decision = world.decide(index); is_grant(decision))
      return world.rate_outcome(index, decision);
  }
  return world.rate_current_pair();
}

TEST(DecisionTest, AtMostOneMemberGetsGrant) {
  visit_worlds([](const World& world) {
    ASSERT_FALSE(is_grant(world.decide(0)) && is_grant(world.decide(1)));
  });
}

TEST(DecisionTest, MembersNeverWaitForEachOther) {
  visit_worlds([](const World& world) {
    for (const size_t index : {0, 1}) {
      ASSERT_TRUE(world.decide(index) != Decision::kWait || is_grant(world.decide(1 - index)));
    }
  });
}

TEST(DecisionTest, WorkingPairIsChosenIfOneExists) {
  size_t repaired_count = 0;
  visit_worlds([&](const World& world) {
    // Only the buddy's report tells of the client.
    if (world.client_health != Health::kHealthy && !world.sides[1].can_report()) return;
    Health best = world.rate_current_pair();
    for (const size_t index : {0, 1}) {
      const Side& side = world.sides[index];
      // A member whose own disk is the only fault leaves the report to its partner.
      if (!world.make_member(index, 0s).report) continue;
      const Health heard_health =
          world.sides[1 - index].is_heard ? Health::kHealthy : Health::kDegraded;
      best =
          std::min(best, std::max(world.rate_outcome(index, Decision::kRenewPair), heard_health));
      if (!side.is_restarted)
        best = std::min(best, world.rate_outcome(index, Decision::kReplacePartner));
    }
    ASSERT_LE(settle(world), best);
    repaired_count += best < world.rate_current_pair() ? 1 : 0;
  });
  EXPECT_GT(repaired_count, 10'000U);
}

TEST(DecisionTest, RestartedMemberNeverReplacesItsPartner) {
  visit_worlds([](const World& world) {
    for (const size_t index : {0, 1}) {
      ASSERT_FALSE(world.sides[index].is_restarted &&
                   world.decide(index) == Decision::kReplacePartner);
    }
  });
}

TEST(DecisionTest, IncompleteMemberNeverReplacesCompletePartnerThatItReaches) {
  visit_worlds([](const World& world) {
    for (const size_t index : {0, 1}) {
      if (world.sides[index].is_complete || !world.sides[1 - index].is_complete ||
          world.get_partner_health(index) == Health::kUnreachable) {
        continue;
      }
      ASSERT_NE(world.decide(index), Decision::kReplacePartner);
    }
  });
}

TEST(DecisionTest, OverloadPostponesOnlyChangesOfServingPairs) {
  visit_situations([](Situation situation, bool is_serving) {
    const Decision expected = is_serving ? Decision::kKeep : choose_configuration(situation);
    situation.is_cluster_overloaded = true;
    ASSERT_EQ(choose_configuration(situation), expected);
  });
}

TEST(DecisionTest, OnlyServingPairsDeclineCandidateOverSlowLink) {
  visit_situations([](Situation situation, bool is_serving) {
    if (choose_configuration(situation) != Decision::kReplacePartner) return;
    situation.sender.report->replacement->is_link_slow = true;
    ASSERT_EQ(choose_configuration(situation) == Decision::kReplacePartner, !is_serving);
  });
}

TEST(DecisionTest, OverdueHeartbeatConfirmsOnlyTheSilenceThatCompleteMemberReports) {
  visit_situations([](Situation situation, bool /*is_serving*/) {
    const PairReport& report = situation.sender.report->pair;
    Situation expected = situation;
    if (situation.sender.is_complete &&
        std::max(report.partner_health, report.client_health) == Health::kUnreachable) {
      expected.other.is_heard = false;
      expected.other.report.reset();
    }
    situation.other.is_heartbeat_overdue = true;
    ASSERT_EQ(choose_configuration(situation), choose_configuration(expected));
  });
}

TEST(DecisionTest, DirectiveOverridesNoOtherDecision) {
  visit_situations([](Situation situation, bool /*is_serving*/) {
    const Decision expected = choose_configuration(situation);
    situation.sender.report->pair.is_directed = true;
    situation.directive = {.replaces_partner = true};
    const Decision decision = choose_configuration(situation);
    ASSERT_EQ(decision == Decision::kFollowDirective ? Decision::kKeep : decision, expected);
  });
}

TEST(DecisionTest, DirectiveDoesNotLetRestartedMemberReplaceItsPartner) {
  Situation situation{
      .sender = {.report = MemberReport{{.is_directed = true, .is_restarted = true}}}};
  situation.directive = {.replaces_partner = true};
  EXPECT_EQ(choose_configuration(situation), Decision::kKeep);
  situation.directive = {.replaces_partner = false};
  EXPECT_EQ(choose_configuration(situation), Decision::kFollowDirective);
}

TEST(DecisionTest, RecentSilenceNeedsSecondWitness) {
  World world{.link_health = Health::kUnreachable};
  world.sides[0].replacement = Candidate{};
  EXPECT_EQ(world.decide(0, kReportWindow - 1ms), Decision::kWait);
  EXPECT_EQ(world.decide(0, kReportWindow), Decision::kReplacePartner);
  world.sides[1].is_heard = false;
  EXPECT_EQ(world.decide(0, 0s), Decision::kReplacePartner);
}

TEST(DecisionTest, OverloadExtendsOnlyAnUnconfirmedSilenceToTheDetectionLimit) {
  World world{.link_health = Health::kUnreachable};
  world.sides[0].replacement = Candidate{};
  const auto decide = [&](Duration age, bool is_heartbeat_overdue) {
    Situation situation = world.make_situation(0, age);
    situation.is_cluster_overloaded = true;
    situation.other.is_heartbeat_overdue = is_heartbeat_overdue;
    return choose_configuration(situation);
  };
  EXPECT_EQ(decide(kMaxDetectionTime - 1ms, false), Decision::kWait);
  EXPECT_EQ(decide(kMaxDetectionTime, false), Decision::kReplacePartner);
  EXPECT_EQ(decide(0s, true), Decision::kReplacePartner);
}

TEST(DecisionTest, CongestionOfEveryLinkKeepsThePair) {
  World world{.link_health = Health::kDegraded};
  for (Side& side : world.sides) side.replacement = Candidate{Health::kDegraded};
  EXPECT_EQ(world.decide(0), Decision::kKeep);
  EXPECT_EQ(world.decide(1), Decision::kKeep);
}

TEST(DecisionTest, EqualMembersTakeTurns) {
  World world{.link_health = Health::kUnreachable};
  for (Side& side : world.sides) side.replacement = Candidate{};
  for (world.last_proposer = 0; world.last_proposer < 2; ++world.last_proposer) {
    EXPECT_EQ(world.decide(world.last_proposer), Decision::kWait);
    EXPECT_EQ(world.decide(1 - world.last_proposer), Decision::kReplacePartner);
  }
}

TEST(DecisionTest, OnlyHealthierPairInterruptsAttempt) {
  World world{.has_epoch_ended = true};
  world.sides[0].replacement = Candidate{};
  for (const Health holder_health : {Health::kHealthy, Health::kDegraded}) {
    world.sides[1].health = holder_health;
    const Situation situation{world.make_member(0, 1min), world.make_member(1, 1min), false,
                              Situation::Attempt{}};
    EXPECT_EQ(choose_configuration(situation),
              holder_health == Health::kHealthy ? Decision::kWait : Decision::kReplacePartner);
  }
}

TEST(ComplaintTest, PrimaryReplacesFaultyBuddyThatStallsItsClient) {
  for (const Health health : {Health::kDegraded, Health::kBlocked}) {
    const Situation situation{
        .sender = {.is_primary = true,
                   .report = MemberReport{.pair = {.partner_health = health},
                                          .replacement = Candidate{}}},
        .other = {.health = health,
                  .is_complete = false,
                  .report = MemberReport{.pair = {.client_health = Health::kUnreachable}}}};
    EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
  }
}

TEST(SlowLinkTest, MemberWithSeveralImpairedLinksIsReplaced) {
  const MemberReport report{.pair = {.partner_health = Health::kDegraded},
                            .replacement = Candidate{}};
  Situation situation{.sender = {.is_primary = true, .report = report},
                      .other = {.report = report}};
  EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
  situation.sender.report->has_several_impaired_links = true;
  EXPECT_EQ(choose_configuration(situation), Decision::kWait);
  std::swap(situation.sender, situation.other);
  EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
}

TEST(SlowLinkTest, WaitingRequestsEndTheAttemptOfAMemberWithSeveralImpairedLinks) {
  const MemberReport report{.pair = {.partner_health = Health::kDegraded},
                            .replacement = Candidate{}};
  Situation situation{.sender = {.is_primary = true, .report = report},
                      .other = {.had_last_grant = true, .report = report},
                      .other_attempt = Situation::Attempt{}};
  situation.other.report->has_several_impaired_links = true;
  EXPECT_EQ(choose_configuration(situation), Decision::kWait);
  situation.sender.report->pair.has_epoch_ended = true;
  EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
  situation.sender.report = report;
  situation.has_client_backlog = true;
  EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
  situation.sender.report->has_several_impaired_links = true;
  EXPECT_EQ(choose_configuration(situation), Decision::kWait);
}

TEST(SlowLinkTest, SilentPartnerNeedsSecondWitnessDespiteBacklog) {
  const Situation situation{
      .sender = {.is_primary = true,
                 .report = MemberReport{.pair = {.partner_health = Health::kUnreachable},
                                        .replacement = Candidate{}}},
      .has_client_backlog = true};
  EXPECT_EQ(choose_configuration(situation), Decision::kWait);
}

TEST(ComplaintTest, SlowBuddyThatBlocksAClientIsReplacedDuringOverload) {
  const Situation situation{
      .sender = {.is_primary = true,
                 .report = MemberReport{.pair = {.partner_health = Health::kDegraded},
                                        .replacement = Candidate{.has_disk_lagged = true}}},
      .other = {.health = Health::kDegraded,
                .report = MemberReport{.pair = {.client_health = Health::kBlocked}}},
      .is_cluster_overloaded = true};
  EXPECT_EQ(choose_configuration(situation), Decision::kReplacePartner);
}

TEST(ComplaintTest, SlowOrIncompletePairDoesNotSwapRoles) {
  const Situation blocked{
      .sender = {.report = MemberReport{.pair = {.client_health = Health::kBlocked, .age = 1min}}},
      .other = {.is_primary = true}};
  EXPECT_EQ(choose_configuration(blocked), Decision::kRenewPair);
  Situation slow = blocked;
  slow.other.health = Health::kDegraded;
  EXPECT_EQ(choose_configuration(slow), Decision::kKeep);
  Situation incomplete = blocked;
  incomplete.sender.is_complete = incomplete.other.is_complete = false;
  EXPECT_EQ(choose_configuration(incomplete), Decision::kKeep);
}

}  // namespace
}  // namespace buddy
