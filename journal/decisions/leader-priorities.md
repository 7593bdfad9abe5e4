# The leader's work in a mass failover

## Problem

With 2,040 servers on separate machines, a new leader logged no append in its first 0.77 s, and needed 1.7 s for
100,000 commits. The fleet simulator needed about 0.4 s, so it hid the cause.

## Calibration

| omission | change |
| --- | --- |
| Clients | Gateways run the product's `RouteDirectory`, and a volume serves only once its gateway has the route. That is pessimistic: a real client also retries every 0.2 s. |
| System calls | 5 us per packet. A real `ConnectionTable` with 4,000 loopback connections used 6.6 to 7.4 us, of which the simulator meters an estimated 2. Control channels have no TLS. |
| An idle primary reports 0.5 s late | The model runs the product's `GrantRequester` instead of a copy |
| Guests that send nothing | `probe_percent` |

With 300 clients, as in the real run, the model then had 0.49 to 0.54 s without an append and 0.9 s of commits. So it is
still 1.5 to 1.9 times too fast. It has no tunnel, no 2-core control host, no busy servers, and an append of 3 to 10 ms.

**The gap in the model** was first-in, first-out work. At the announcement, every server sent its registration and
reports, and every client all of its subscriptions. The leader answered each at once, with 150,000 routes and their
addresses, and the first commits queued behind all of them. The real run was not profiled.

## Changes

Each row includes those above it. A figure is the p99 stall in seconds of one run with 2,000 servers and 5,000
gateways, on 32 cores at a load average of 45 to 80. Repeated runs differ by up to 20%, so only the packets are
precise. With the leader lost, the time until the takeover is subtracted.

| change | leader lost: probed | unprobed | longest gap between appends | leader survives: probed | unprobed | packets in 7 s: probed; unprobed |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.50, 1.52 | 1.29 | 0.39-0.46 | 1.44, 1.71 | | 205,000-214,000 |
| `WorkQueue`; routes are built when they are sent | 0.85 | 0.97 | 0.26 | 1.16 | | 199,000 |
| Subscriptions on standbys | 0.76 | 0.84 | 0.11-0.13 | 1.28 | | 194,000 |
| The leader announces a mass failover | 0.69 | 0.88 | 0.12-0.15 | 1.13 | | 174,000 |
| Silent former members get their views later | 0.88 | 0.90 | 0.11-0.14 | 1.08 | 1.24, 1.33 | 169,000; 201,000 |
| Waiting volumes first | 0.76 | 0.53-0.90 | 0.12-0.14 | 1.02 | **1.54-1.83** | 171,000; 233,000 |
| Idle primaries report at once; a buddy is idle only after 0.2 s | | 0.42, 0.43 | 0.12 | | 0.84, 0.92 | ; 188,000 |
| The last row without priorities | | 0.68, 0.75 | 0.11 | | 0.89, 0.95 | ; 175,000 |

With 300 clients and a surviving leader, the priorities gave 0.71 and 0.73 s against 0.99 and 1.05 s.

- **Priorities alone made it worse.** Each idle primary that got a request during its report window cost five packets,
  and those tasks starved the idle class. That class also held waiting volumes, because a buddy reports before a
  client can complain.
- Priorities cannot help when every volume is probed. Routes then leave last, so the model's median is close to its p99.
- **Cost:** during a mass failover, or a mass creation, an idle primary no longer waits 0.5 s for its partner's return.

## 10,000 servers

Without gateways or packet time, at a load average of 50 to 160. An idle machine gave 2.15 to 3.0 s before these changes, and was not available afterwards.

| leader | p99 before | after | longest gap between appends before | after |
| --- | --- | --- | --- | --- |
| Survives | 6.6 | 3.5, 4.1 | 0.47 | 0.11, 0.12 |
| Lost | 6.7 | **7.5, 7.6** | 0.65 | 0.47, **1.13** |

### Why it collapsed

A timeline of the leader's counters showed one takeover and about one grant per volume, so neither repeated takeovers nor
attempt timeouts were the cause. The second and third rows below also delayed background tasks by 10 s, which
exceeds the stall bound and was reverted.

1. **Copy reports.** Every server lists its copies 1.5 to 3 s after it registers. A smaller fleet has failed over by
   then. Here the leader handled a million of them on arrival, and issued 15,000 grants in 2.9 s.
2. **A fixed slice.** The queue got about 3 ms per loop iteration, and iterations took up to 0.5 s. The grants then
   fell below the rate of a mass failover, so planning resumed and servers stopped batching.
3. **Repeats.** Servers repeated each queued report every 1 to 2 s. The repeats outranked the routes.

Each row includes those above it. A figure is the p99 stall in seconds with seed 1, at a load average of 45 to 90.
The last row has seeds 1 to 3, and the lowest load.

| change | leader lost, no packets | lost, with gateways and packets | its repeats | survives, with both |
| --- | --- | --- | --- | --- |
| Before | 7.3 | 20% committed at 9 s | 1,700,000 | |
| Copy sizes are queued last, and their tables are reserved | 4.9 | 37% at 6 s | 1,050,000 | |
| No repeats in a mass failover, or while a reply is late | 4.6 | 12.6 | 340,000 | 8.0 |
| A slice runs a sixteenth of the tasks; a backlog is a mass failover | 4.6 | Unfinished at 10.5 | 280,000 | 7.2 |
| Servers remember a mass failover for 5 s instead of 1 s | | Unfinished at 8.5 | 270,000 | 7.2 |
| Replies to registrations announce one; unrecorded copies are queued too | 3.9-4.3 | 7.9 | 1,500-7,400 | 5.8-6.3 |

- From the second row on, the setup is not charged, and the takeover came after 0.9 s instead of 1.3 to 1.5 s. That is no gain
  of the product. Probably the creation's long callbacks had raised the standbys' timeout.
- The fifth row cut the surviving leader's repeats from 159,000 to 3,000, without a gain in time.
- **Cost:** the longest gap between appends is 0.45 to 0.55 s with packets, against a takeover timeout of 0.9 s. A report that
  the leader drops, because it has deferred the sender's registration, is repeated only after the mass failover.

### What remains

Each second brings 33,000 heartbeats, 15,000 announcements and 5,000 gateway reports, which take 47% of even a standby's
thread. Five times the work on half a thread explains the ratio to 2,000 servers. `kAllowancePerVolume` is 0.75 s of the takeover.
The estimates are from the packet counts, and from 2,570 samples of the three controllers in the fifth row.

| idea | estimated gain | why it is not built |
| --- | --- | --- |
| Sockets on other threads | 40%: about 60,000 packets per second at 7 us. That leaves 3.7 and 5.1 s. | Channels and the simulator assume one thread, so it is not small |
| Decide once per pair of disks | 5%: `evaluate_partner_request` has 4.2% of the samples | Too little |
| No scan of all servers in `detect_mass_outage` | 5%: it has 4.5% | Too little |

## Creating a volume

Creation, attach and the first write cost one reconfiguration and two route lookups: 6,000 commits for 6,000 volumes on
nine servers. A second follows only if the client names the buddy's zone, which `volume create --zone` avoids. Each of
those swaps took three reports, of which two were refused.

## Not done

| idea | reason |
| --- | --- |
| Decide once per pair of disks | The decision is 7 to 9% of the controllers' profile, and half of that chooses the empty buddy. One buddy per pair would unbalance the load. |
| Cache the addresses' hints | Wrong guess: a lookup takes 0.03 to 0.12 us without its formatting, not 1.5 us |
| Remove `kWaitRetryDelayPerVolume` and the servers' hold of a batch | They limit incoming packets, which no queue on the leader can. Not measured. |
| Remove `kAllowancePerVolume` | It is also the base of the takeovers' back-off, and the model's gaps still reach 0.18 s |
| Threads or shards | Not built. The profile is flat and consists of cache misses: per volume about 2 us for the report, 0.7 for the commit, 0.9 to apply it, 1.4 for views and 0.8 for the route. Packets take another 0.25 s, a third of them heartbeats, so a thread for the sockets is the next step. |

## Two faults of the new order

- An idle report could get its turn after the report of the member's next attempt, and revoked that attempt's grant.
  It is now refused.
- Standbys received whole route requests. One that had just taken over answered the lookups and the listing, and again
  when the new session repeated them. A client would take the second answer for that of its next request, so standbys
  now get only subscriptions.
