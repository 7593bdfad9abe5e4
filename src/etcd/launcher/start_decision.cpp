#include "etcd/launcher/start_decision.h"

#include <tuple>

#include <fmt/format.h>

namespace buddy {
namespace {

StartDecision decide_bootstrap(const std::vector<MemberReport>& peers) {
  for (const MemberReport& peer : peers) {
    if (peer.state == MemberState::kUnreachable) {
      return {StartAction::kWait, "a new cluster needs all members; cannot reach " + peer.name};
    }
    if (peer.state != MemberState::kEmptyAuthorized && peer.state != MemberState::kBootstrapping) {
      return {StartAction::kWait, peer.name + " is not forming a new cluster"};
    }
  }
  return {StartAction::kBootstrap, "every member is empty and authorized"};
}

// Members start in descending order of their logs, and only until they make a bare majority. That
// majority includes the most recent log, and cannot elect a leader without its vote. Vouching
// waives only the wait for unreachable members, so the order still protects against a wrong
// assertion when every member answers.
StartDecision decide_unproven_restart(const MemberReport& self,
                                      const std::vector<MemberReport>& peers) {
  size_t running_count = 0;
  for (const MemberReport& peer : peers) {
    if (peer.state == MemberState::kUnreachable && !self.is_vouched) {
      return {StartAction::kWait,
              fmt::format("its disk may be old, and the unreachable {0} may have a newer log: "
                          "start {0}, or run `buddy vouch` if no disk was restored from a copy",
                          peer.name)};
    }
    if (peer.state == MemberState::kUnproven &&
        std::tie(peer.position, peer.name) > std::tie(self.position, self.name)) {
      return {StartAction::kWait, peer.name + " starts first, since its log is at least as recent"};
    }
    if (peer.state >= MemberState::kProven) ++running_count;
  }
  if (2 * running_count > peers.size() + 1) {
    return {StartAction::kWait, "the running members can elect a leader without this disk"};
  }
  return {StartAction::kRestart, "no waiting member has a more recent log"};
}

}  // namespace

StartDecision decide_start(const MemberReport& self, const std::vector<MemberReport>& peers) {
  switch (self.state) {
    case MemberState::kProven:
      return {StartAction::kRestart, "the disk is known to be current"};
    case MemberState::kUnproven:
      return decide_unproven_restart(self, peers);
    case MemberState::kEmptyAuthorized:
      return decide_bootstrap(peers);
    default:
      return {
          StartAction::kWait,
          "its disk is empty or damaged, so it needs a healthy majority: start the other members"};
  }
}

}  // namespace buddy
