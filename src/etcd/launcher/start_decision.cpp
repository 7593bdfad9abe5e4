#include "etcd/launcher/start_decision.h"

#include <algorithm>
#include <tuple>

#include <fmt/format.h>

namespace buddy {
namespace {

StartDecision decide_bootstrap(const MemberReport& self, const std::vector<MemberReport>& peers) {
  for (const MemberReport& peer : peers) {
    if (peer.state == MemberState::kUnreachable) {
      return {StartAction::kWait, "a new cluster needs all members; cannot reach " + peer.name};
    }
    if (peer.state != MemberState::kEmptyAuthorized && peer.state != MemberState::kBootstrapping) {
      return {StartAction::kWait, peer.name + " is not forming a new cluster"};
    }
    if (peer.state == MemberState::kEmptyAuthorized &&
        peer.bootstrap_token != self.bootstrap_token) {
      return {StartAction::kWait, peer.name + " has not yet agreed on the new cluster's identity"};
    }
  }
  if (self.bootstrap_token == 0) {
    return {StartAction::kWait, "no waiting member has told it the new cluster's identity"};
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
  size_t stale_address_count = 0;
  size_t same_cluster_count = 1;
  const MemberReport* foreign_peer = nullptr;
  for (const MemberReport& peer : peers) {
    if (peer.cluster_identifier != 0 && peer.cluster_identifier != self.cluster_identifier) {
      foreign_peer = &peer;
      continue;
    }
    if (peer.state >= MemberState::kUnproven) ++same_cluster_count;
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
    if (peer.has_stale_peer_address) ++stale_address_count;
  }
  if (foreign_peer != nullptr && 2 * same_cluster_count <= peers.size() + 1) {
    return {StartAction::kWait,
            fmt::format("its disk and that of {} belong to different etcd clusters, so one is from "
                        "before a restore, and no reachable majority has this disk's cluster",
                        foreign_peer->name)};
  }
  if (2 * running_count > peers.size() + 1) {
    // Two members communicate as long as one has the other's address.
    if (stale_address_count == running_count) {
      return {StartAction::kWait,
              "the running members have only each other's previous peer addresses: if they elect "
              "no leader, stop all members, start the one that logged the highest term and index "
              "once with --sole-survivor, and then the others with empty data directories"};
    }
    return {StartAction::kWait, "the running members can elect a leader without this disk"};
  }
  return {StartAction::kRestart, "no waiting member has a more recent log"};
}

}  // namespace

uint64_t choose_bootstrap_token(const MemberReport& self, const std::vector<MemberReport>& peers,
                                uint64_t random_token) {
  const MemberReport* holder = &self;
  for (const MemberReport& peer : peers) {
    if (peer.bootstrap_token != 0 && (holder->bootstrap_token == 0 || peer.name < holder->name)) {
      holder = &peer;
    }
  }
  if (holder->bootstrap_token != 0) return holder->bootstrap_token;
  const bool is_first = std::ranges::all_of(peers, [&](const MemberReport& peer) {
    return peer.state == MemberState::kEmptyAuthorized && self.name < peer.name;
  });
  return is_first ? random_token : 0;
}

StartDecision decide_start(const MemberReport& self, const std::vector<MemberReport>& peers) {
  switch (self.state) {
    case MemberState::kUnproven:
      return decide_unproven_restart(self, peers);
    case MemberState::kEmptyAuthorized:
      return decide_bootstrap(self, peers);
    default:
      return {
          StartAction::kWait,
          "its disk is empty or damaged, so it needs a healthy majority: start the other members"};
  }
}

}  // namespace buddy
