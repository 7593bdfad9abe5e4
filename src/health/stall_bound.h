#pragma once

// The stall bound of docs/promises.md, and the limits on timeouts that follow from it.

#include "common/units.h"

namespace buddy {

inline constexpr Duration kStallBound = 5s;
// The slowest link and disk under which the bound holds.
inline constexpr Duration kMaxRoundTrip = 400ms;
inline constexpr Duration kMaxDiskLatency = 100ms;
// The least time by which a lost segment delays its TCP connection, if no later one reveals it.
inline constexpr Duration kRetransmissionTimeout = 200ms;

// A failover at those limits takes a round trip for each of a client's complaint, the grant, the
// prepare, the commit and the new route, and two for the repeated write. The prepare and that write
// also wait for a disk.
inline constexpr Duration kMaxFailoverTime = 7 * kMaxRoundTrip + 2 * kMaxDiskLatency;
// A silence counts as a fault after this time, however far the timeouts have adapted. It includes
// the controller's wait for a second witness.
inline constexpr Duration kMaxDetectionTime = kStallBound - kMaxFailoverTime;

// From a connect to its first echo: TCP, the channel's handshake, the hello and the ping.
inline constexpr Duration kMaxHandshakeTime = 4 * kMaxRoundTrip;

}  // namespace buddy
