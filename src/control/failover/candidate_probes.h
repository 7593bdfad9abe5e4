#pragma once

#include <vector>

#include "control/membership/server_sessions.h"

namespace buddy {

// A member has links only to its partners, so each other candidate that it cannot reach would cost
// a grant and a connect timeout. This asks it to connect to all of them at once. Its next reports
// then list the unreachable ones.
class CandidateProbes {
 public:
  CandidateProbes(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // `candidate` is the best replacement for a partner of `member`, according to its `message`. Does
  // nothing if the member has a link to it, or no partition explains the member's silent links.
  void request_probes(const Disk& member, const Disk& candidate,
                      const proto::ServerMessage& message);

 private:
  LeaderContext& context_;
  ServerSessions& sessions_;
  std::vector<MonotonicTime> next_request_times_;  // By Disk::index.
};

}  // namespace buddy
