#pragma once

// Whether an etcd member may start under its old identity while no majority is healthy.
//
// Raft assumes that a member never forgets. The rules here keep every committed entry as long as at
// most one member's disk has been rolled back, emptied or damaged. docs/etcd.md has the argument.

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

namespace buddy {

// The last entry of a Raft log, ordered as Raft orders candidates.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// Launchers exchange the values: append, never renumber.
enum class MemberState {
  kUnreachable,
  // No usable data, or a disk on which etcd cannot run.
  kEmpty,
  // No data, and authorized to form a new cluster.
  kEmptyAuthorized,
  // Has data that may have been rolled back.
  kUnproven,
  // Only a launcher of an earlier release reports it. It starts at once, so it counts as running.
  kProven,
  // etcd runs, but its cluster has not yet had a majority.
  kBootstrapping,
  kRunning,
};

// Whether the member's launcher is running, rather than etcd or nothing.
constexpr bool is_launcher_state(MemberState state) {
  return state >= MemberState::kEmpty && state <= MemberState::kProven;
}

struct MemberReport {
  std::string name;
  MemberState state = MemberState::kUnreachable;
  RaftPosition position;  // For kUnproven.
  // An operator asserts that the unproven disk was not rolled back. Peers are not told.
  bool is_vouched = false;
  // Of the etcd cluster to which the data belongs, or 0 if that is unknown. A restore forms a new
  // cluster, whose terms start again, so positions are comparable only within one.
  uint64_t cluster_identifier = 0;
  // For kEmptyAuthorized: the random number from which etcd derives a new cluster's identifiers,
  // or 0 until the member has one.
  uint64_t bootstrap_token = 0;
  // False while the file system is read-only or full. The state is then kEmpty.
  bool is_writable = true;
  // For a running etcd: its membership lists it without its configured peer address.
  bool has_stale_peer_address = false;
  std::string peer_address;  // From its own configuration. Set only in a launcher's own report.
};

enum class StartAction { kWait, kBootstrap, kRestart };

struct StartDecision {
  StartAction action;
  std::string reason;
};

// The token that the authorized member `self` must store and report, or 0 while there is none. The
// members converge on one, which the first by name draws: it passes `random_token`.
uint64_t choose_bootstrap_token(const MemberReport& self, const std::vector<MemberReport>& peers,
                                uint64_t random_token);

StartDecision decide_start(const MemberReport& self, const std::vector<MemberReport>& peers);

}  // namespace buddy
