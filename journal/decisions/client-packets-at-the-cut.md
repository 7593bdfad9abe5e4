# A client's packets at the cut

## The problem

In the [full fleet](where-the-time-goes.md), the leaders had made 90% of their commits after 0.75 s, but the volumes resumed after a median of 1.0 s and a p99 of
3.5 s, depending on the client's host. Those hosts have about twice the packet capacity that their load needs. At the cut their echo rose from 5 ms to up to 1.4 s.

`buddy drill zone-with-busy-client` has the same reserve, and as few volumes per connection, with real processes on one machine. It has the same stalls. Without
the packet limit, its p99 is 0.27 s.

A packet trace of its 600 affected volumes showed these beyond the usual load, without the limit:

| cause | packets |
| --- | --- |
| The survivors' probes of the holder's path: three frames of 9 KiB, and their acknowledgements | About 4,500 |
| Handshakes with new buddies | An estimated 10 for each of about 300 |
| Pings of primaries that await a new buddy, every 50 ms | Up to 60 per second and volume, estimated |
| Pings of idle primaries after each route, and after the new leader's repetition of all routes | 3 per connection |

The probe was also a round trip through that queue on every volume's critical path.

## Changes

The stall is that of the affected volumes. Each row is one run on a busy machine, and includes the rows above it.

| build | p99 | longest |
| --- | --- | --- |
| `22416cad` | 5.3 s | 6.3 s |
| The [shared delay](slow-client.md) | 2.4 s | 3.0 s |
| Pings back off, the idle traffic of a burst of routes is spread over seconds, and an unused silent link is not redialled | 2.1 s | 2.3 s |
| No probe if most controllers find the partner's zone silent | 0.59 s | 0.67 s |

In three alternating runs, the p99 was 4.5 to 5.0 s with `22416cad`, and 0.53 to 0.56 s with `a60b1567`. The longest stalls were 5.7 to 6.3 s and 0.62 to 0.65 s.
The cut took one partner request per commit, instead of 1.9.

What stands in the way of 0.26 s, the p99 without the packet limit: the requests of the first 0.25 s are all sent at once when the routes arrive, and the host has
only twice its usual rate for them. On a connection with few requests, each reply also costs a separate acknowledgement, so the client sends 1.5 packets for each one that it receives.

- **Wrong guess:** that the new connections were the main cost, since the hosts' counters showed only those.
- One controller's notice is not enough to skip the probe. If only the leader's zone is cut from the holder's, the leader's neighbours would take the volumes.
  `SilentZoneTest.ZoneThatOnlyTheLeaderFindsSilentKeepsItsHolder` has that case.
- The first notice makes a link with an unanswered ping time out at once, before the second arrives. So the probe waits up to 100 ms for the majority.
- The cost: volumes whose holder is inside the lost zone now fail over at once instead of after 5 s, also in a shorter outage.
- Not redialling an unused link after a refusal made a restarted server's first failover wait for a handshake: 58 ms instead of 18 in `HandoverStallTest`.
  So only silent links are left alone.
