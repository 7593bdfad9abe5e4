#pragma once

#include <map>
#include <vector>

#include "control/membership/server_sessions.h"

namespace buddy {

// Bounds the entries of one report that a search for a candidate visits.
inline constexpr size_t kMaxProbedDiskCount = 256;

// See Heartbeat.is_network_slow.
bool has_slow_network(const LeaderContext& context, const Disk& disk);
// Whether the sender of `message` has several silent links to disks that the leader hears.
bool is_partitioned(const LeaderContext& context, const proto::ServerMessage& message);

// A member has links only to its partners, so each other candidate that it cannot reach would cost
// a grant and a connect timeout. This asks it to connect to all of them at once. Its next reports
// then list the reachable ones.
//
// Unless the budget of connections lets every member do that at once, a member probes its own rack
// and a sample of its zone first. If that fails, a few members at a time probe every server. They
// take turns, and repeated probes leave half of the budget to first ones. A member with a slow
// network gets no turn, because each connection would lengthen the queue that delays its links.
class CandidateProbes {
 public:
  CandidateProbes(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // `candidate` is the best replacement for a partner of `member`, according to its `message`, or
  // null if every linked one is slow or has failed. With a `candidate`, it does nothing if the
  // member has a link to it, or no partition explains the member's silent links.
  // Returns true if it has named more disks than `message` reports, so the next report has new
  // links.
  bool request_probes(const Disk& member, const Disk* candidate,
                      const proto::ServerMessage& message);

 private:
  // A member that needs to probe every server.
  struct FleetProber {
    MonotonicTime probe_end_time = MonotonicTime::min();  // Of its last probe, if any.
    // It has found a candidate or stopped if it makes no further request before this time.
    MonotonicTime expiry_time{};
  };

  bool try_start_fleet_probe(const Disk& member);

  LeaderContext& context_;
  ServerSessions& sessions_;
  std::vector<MonotonicTime> next_request_times_;  // By Disk::index.
  std::map<DiskId, FleetProber> fleet_probers_;
};

}  // namespace buddy
