#pragma once

#include <vector>

#include "control/membership/server_sessions.h"

namespace buddy {

// Up to this many disks, every member can probe all of them at once. It also bounds the entries of
// one report that a search for a candidate visits.
inline constexpr size_t kMaxProbedDiskCount = 256;

// Whether the sender of `message` has several silent links to disks that the leader hears.
bool is_partitioned(const LeaderContext& context, const proto::ServerMessage& message);

// A member has links only to its partners, so each other candidate that it cannot reach would cost
// a grant and a connect timeout. This asks it to connect to all of them at once. Its next reports
// then list the reachable ones.
//
// Above kMaxProbedDiskCount disks, a partition would open too many connections that way. A member
// then probes its own rack first. If that fails, a few members at a time probe every server.
class CandidateProbes {
 public:
  CandidateProbes(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // `candidate` is the best replacement for a partner of `member`, according to its `message`, or
  // null if every one has failed. Does nothing if the member has a link to it, or no partition
  // explains the member's silent links.
  void request_probes(const Disk& member, const Disk* candidate,
                      const proto::ServerMessage& message);

 private:
  bool try_start_fleet_probe();

  LeaderContext& context_;
  ServerSessions& sessions_;
  std::vector<MonotonicTime> next_request_times_;  // By Disk::index.
  std::vector<MonotonicTime> fleet_probe_end_times_;
};

}  // namespace buddy
