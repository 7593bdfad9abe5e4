#pragma once

// Protocol timeouts that more than one component depends on.

#include "common/units.h"
#include "health/stall_bound.h"

namespace buddy {

// Between servers, and from a server to every controller.
inline constexpr Duration kHeartbeatInterval = 200ms;
// Silence after which the controllers record a server as absent. A failover does not wait for it.
inline constexpr Duration kFailureTimeout = 700ms;
// A silence must last this long, which outlasts a TCP retransmission, unless a request waits and
// the controller does not hear that server either. The better proposer also has this long to
// report.
inline constexpr Duration kReportWindow = 500ms;
// From a grant until its proposer gives up the prepare, and the other member may get one.
inline constexpr Duration kAttemptTimeout = kMaxHandshakeTime + kMaxRoundTrip;
// A serving pair repeats its report, and the controller a directive, when it expires after this
// time.
inline constexpr Duration kReportRepeatInterval = 1s;

// A server reports its copies to the leader: first after registering, then those that changed, and
// at the longer interval all of them.
inline constexpr Duration kFirstReportDelay = 3s;
inline constexpr Duration kReportInterval = 4s;
inline constexpr Duration kFullReportInterval = 1min;

// The time that a server's report of its performance covers.
inline constexpr std::chrono::seconds kPerformanceWindow = 10s;

// Whoever waits out another process's lease waits 10% longer than the holder uses it, which
// tolerates clock rates that are each off by up to 4%.
constexpr Duration add_drift_margin(Duration lease_duration) {
  return lease_duration + lease_duration / 10;
}

}  // namespace buddy
