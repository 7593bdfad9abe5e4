# An overload of hosts outlasted its cause

**Found by** the full-fleet run in which [one slow host made its cell open every link](slow-rack-opens-every-link.md). The first fix was unproven, because neither the
simulator nor real processes on one machine showed the feedback.

## Reproduction

The simulator now has a `PacketProcessor`: the servers of one machine share a queue in which each segment costs a fixed time, and a handshake seven times as much. Above 1 s of
backlog it drops segments, and TCP retransmits them. The cost is set so that the idle pings and the load use 45 to 60% of each machine. On top of that, the
machines and their processes are paused in random slices, like the hypervisor did: all for 10 to 15% of the time, and the starved ones for 60 to 75%.

Each scenario has 5,000 volumes with lognormal rates, one client, and a run of 42 s. The starvation lasts from 3 s to 18 s, or to 11 s in D. The controllers and the client
are not starved. **Each figure is one run with seed 1.** The program for these was not kept. `StarvedHostTest` is the same model at a smaller size, without the pauses.

| scenario | servers | machines | starved | writes/s |
| --- | --- | --- | --- | --- |
| A | 180 | 6 | 1 | 1,000 |
| B | 144 | 6 | 2 | 1,000 |
| C, with 60% use | 144 | 6 | 1 | 2,000 |
| D | 144 | 6 | all | 1,000 |
| E | 96 | 6 | 1 | 1,000 |
| F, with another zone cut off at 12 s | 144 | 6 | 1 | 2,000 |
| G | 144 | 18 | 2 | 4,000 |

The search of `384fd4ce` stormed with one starved machine and only 2,000 volumes: 27 s after the cause, it still opened 6,000 connections per second, and the median write took
7 s. `d4a860bf`, with the first fix, survived that case, but stormed in B, C, D and F. So the first fix was no cure.

## Causes

1. **Searches.** A member whose links were all slow connected to every server. The other ends then had slow links too, and searched as well.
2. **Pings.** A lagging link got twice the pings of an idle one, and each link that failed caused a ping on all others. Every link that a search had opened was pinged for 15 s.
   This alone kept the machines saturated once the searches were gone.
3. **Links to other servers than the partners.** A member whose partners all lagged took an unmeasured server as its buddy. The rejoin was then refused, because the links lagged,
   and the links lagged because of those buddies' pings.
4. **A tie between the members.** The partners of a slow rack have several impaired links too, so the rule for the culprit did not tell them from the rack's own servers.

## Fix

A server measures its round trip to the leader, and [calls its network slow](../../../docs/control-plane.md#servers-with-a-slow-network) if that explains most of its links. The stall
bound needs a timely path to the leader, so this gives up next to nothing of it. A rule that only counts slow links would: the uplinks of a zone can be slow while its own servers are usable.

An entry has the seconds from the end of the cause until the last 3 s with a p99 above 400 ms, the new connections, the partner requests in thousands, and the longest write
of a volume without a copy on a starved machine. "Never" means that the overload continued, or thousands of writes still waited, at the end of the run.

| | `d4a860bf` | `433abe7d` with the seeded bug `slow_network_is_ignored` | `433abe7d` |
| --- | --- | --- | --- |
| A | 21; 1,746; 42; 0.4 s | 6; 957; 24; 0.3 s | 3; 340; 19; 0.2 s |
| B | never; 98,919; 163; 17 s | never; 98,940; 112; 10 s | 15; 845; 51; 1.0 s |
| C | never; 83,536; 141; 18 s | never; 41,268; 88; 12 s | 18; 463; 22; 1.7 s |
| D | never; 127,454; 218 | never; 138,872; 194 | 4; 420; 28 |
| E | 0; 4,972; 14; 0.8 s | 12; 4,428; 40; 0.5 s | 9; 349; 19; 0.5 s |
| F | never; 54,600; 89; 15 s | never; 32,187; 56; 8.9 s | 6; 22,942; 25; 2.9 s |
| G | 977 writes still wait; 16,870; 15; 0.4 s | 884 still wait; 25,034; 15; 0.2 s | 3; 335; 12; 0.2 s |

The middle column has the changes of the client from the same day, so those do not end the storm. The connections of F are mostly attempts to reach the lost zone. E was calm
sooner before the change, for a reason that was not examined.

## The gain of each part

These are the same figures for intermediate builds. Runs are chaotic, so small differences mean nothing.

| part | without it | with it | outcome |
| --- | --- | --- | --- |
| No search of the cell while the path to the leader is late, with the delayed requests and the ended rejoins below | D: never; 127,454 | D: never; 7,825 | Kept. Pings still saturated the machines |
| Only linked candidates, and a comparison with the links instead of 400 ms alone | B: never; 3,356. D: never | B: 15; 823. D: 25 | Kept |
| Fewer pings on every degraded link | C: never. D: never | C: 12. D: 4 | Replaced. On a saturated network with a fast path to the leader, stale samples made pairs move in 33 of 120 seeds, against 0 |
| Fewer pings only with a slow network | | C: 21. D: 4. Moves in 0 of 120 seeds | Kept |
| The peers of such a server ping less too | C: 21; 26 thousand requests | C: 18; 23 thousand | Kept, for a small gain |
| The state lasts while most links are impaired | 60 servers, all starved: never; 859 | 3 s; 0 or 1 connections and no reconfiguration in three seeds | Kept. The path to the leader recovers first, and members searched just then |
| A member with a lagging link searches nearby first, also in a small cell | 60 servers, two machines starved: 335 to 563 connections in ten seeds | 173 to 295 | Kept |
| A slow server reports all its links as lagging | Needless moves on saturated lossy links in 13 of 24 seeds | 7 of 24, as before the change | Kept |
| A refused rejoin is not repeated every second | B: never; 90 thousand requests | B: 15; 43 thousand | Kept, from the second refusal. From the first, it delayed the rejoin after an ordinary heal |
| Requests wait for 200 ms while the path is late | D: 1,566 volumes with a write over 3 s | 672 | Kept. A and B did not change |
| The member with mostly impaired links is replaced, and does not search once its partner has reported | A slow rack: 884 to 1,679 connections, stalls of 2.7 to 4.3 s in four seeds | 64 to 486; 2.0 to 2.4 s | Kept. The ranking alone saved no connection |
| Unlinked candidates with a slow network count as slow | | No gain | Dropped |
| Fewer pings on links that nothing needs | | No gain | Dropped |

**Wrong guess:** that the partner requests were the load. They are about one per link and second, and with their answers a tenth to a quarter of the packets. Pings were about half.

## Real processes

`buddy drill overload` saturates the zone links of 60 servers for 15 s, on one machine and a tmpfs. The builds alternated, and the later one has the other changes of that day too.
No run had a wrong read or a lost write.

| build | false suspicions | longest stall, s |
| --- | --- | --- |
| `22416cad` | 918; 664; 566 | 13.1; 12.7; 12.9 |
| `986c8a0e` | 22; 13; 21 | 12.4; 12.1; 13.2 |

The stall is unchanged, and the leader still changed in two of the three runs. That drill has no storm with either build.

## Not fixed

- **A volume whose only reachable copies are on starved machines** waits for as long as those are saturated: 10 to 17 s in B, F and G. That is outside the stall bound.
- **The rejoins** cause the slow seconds after the cause in B and C. Their pace follows the load of the event loops, which is 0 in this model. A real host also shows late timers, so
  it may be paced more slowly.
- **Saturated lossy links** are as before: in 24 seeds of the zone outage, 7 change servers needlessly and 4 have a request over 5 s.
- **A temporary buddy in the primary's zone** is no longer chosen for a slow network: at most one volume per run had one. It is still not replaced before the absent member rejoins.
  Another buddy would help against the loss of that zone only while the absent member is reachable, and then the rejoin is due anyway.
- **A paused server** is replaced after 298 ms on a network with round trips of 5 to 17 ms. The link's timeout takes 220 ms plus four round trips, to outlast one TCP retransmission, and the
  failover 43 ms in the traced run. The leader's heartbeat was overdue 160 ms before that timeout, so it could shorten it. But a host's pause of 150 to 220 ms could then move its volumes, and
  shared hosts have many. Not tried.
- No run on separate machines has had a storm with one build and none with the other.
