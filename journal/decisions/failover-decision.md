# One health estimate and one failover decision

## Problem

A failover took 0.7 s even after a kill, and the same fixed timeout was too short under congestion. Both members
raced on partial knowledge, and the controller arbitrated with holds, yields and precedences, one per failing seed.
[stall-tail.md](stall-tail.md) ended with three faults that had no bound.

## Design

Members send a `PairReport`. `choose_configuration` ranks the pairs that either could form. `DecisionTest` enumerates
about 500,000 states: at most one member gets a grant, the two never wait for each other, and the best working pair is chosen.
`HealthEstimator` serves links, disks, heartbeats and the client. The safety rules are unchanged.

| question | options | choice |
| --- | --- | --- |
| How to detect within 250 ms | Heartbeats every 50-100 ms cost 2-4 times the idle packets, and a pause of 60 ms could trigger at a bad phase. | Time the requests. Idle links keep 200 ms. |
| A 150 ms timeout is below TCP's 200 ms retransmission | The controller probes the accused (more messages); a quorum of peers (they report only with shared volumes). | The controller's next heartbeat is the second witness. One witness waits 0.5 s. |
| Faster heartbeats to the controllers | They are the controller's main idle cost. | Unchanged. They set the worst case: 225 ms plus the commit. |
| Large packets are dropped | Counting flaps needs state per peer. | Each connection's first ping has 9 KiB, and only an echo ends a failure. |
| Unreachable candidates outside the partners | Grants named all disks, to connect in parallel. | Removed. A new link fails in 150 ms and keeps connecting. |

## What failed first

| symptom | cause | rule |
| --- | --- | --- |
| A reset of one server's connections discarded its half-finished full copy | A close counted as a death. | A close reconnects at once. Only a refused connection is evidence. |
| So did a quick restart | It was replaced although no request waited. | A primary without requests waits 0.5 s. A buddy cannot know, and reports at once. |
| 16 volumes on a saturated network never finished 2,048 writes | Links returned one by one, each looked better than the partner's, and the prepares' tails kept the queue above the 2 s attempt timeout. | While most links to live servers are impaired, a running pair moves only to a timely link, and timeouts are four times longer. Two weaker rules, tried alone, still failed for one seed in three. |
| A client at a 250 ms round trip moved its primary | Its pings waited behind its own writes, and the idle buddy looked better. | Lateness moves a role only to a path that is three times faster. |
| A paused client found its primary degraded | One echo of 2 s filled the whole allowance. | One sample counts at most half. |
| Held seed 1993 recorded coverage that a copy lacked | **Caused by the rewrite:** a directive bypassed the rule that a restarted member pairs only with its partner. | Directives pass `may_follow_directive`, which shares that rule. |
| Held seed 220002782 stalled for 5 s | **Caused by the congestion rule:** one late echo after a heal gave an attempt on a cut link 8 s. | An attempt lasts four round trips, and at least 2 s. That seed now has 4.2 s. |
| Seed 501605 stalled for 5 s without a failover | A jitter of 80-330 ms kept the client's window at one block. Scaling the tolerance by the base delay did nothing, because the base was from before the fault. | Below the initial window all measured jitter is tolerated, and a long round trip counts as several. |
| Members took no turns | With GCC 12, `(c ? a : b) = {x, y}` did not store to `b`. | A named reference. |

## Costs

- A step of the delay from near 0 to over 250 ms on all of a server's links is a failover. It cannot be told from a failure in time.
- After a long delay, timeouts stay long for up to a minute, so a second fault then takes up to 1 s.
- A report is repeated until it is settled, so a waiting member sends more requests than before.

## Results

Longest stall. Simulated rows have default latencies. Real rows are six servers on tmpfs and one 32-core machine with a load
average of 60-100, at 2,000 skewed requests/s over 100 volumes, three alternating runs each.

| fault | before (939eee5) | after (7ed5ca3) |
| --- | --- | --- |
| Server killed, simulated, 40 phases | | 8 ms |
| Server paused or cut off, simulated, 40 phases | | 220 and 223 ms |
| Server killed, real | 704, 705, 722 ms | 22, 53, 99 ms |
| Server paused, real | 712, 723, 761 ms | 159, 164, 259 ms |
| Zone cut, 2,000 modelled servers, p99, controller time not charged | | 0.36 s; 0.65 s with the leader |
| The same with that time charged, on the loaded machine | | 1.23 s; 0.90 s with the leader |

The files of failure detection and reconfiguration went from 55 named durations to 29, but from 2,810 lines to 3,403.
That count includes other features of `Replica`. The goal of less code was missed.

Without a fault, 300 s of the same load on that machine caused no failover, although one request took 1.1 s.
