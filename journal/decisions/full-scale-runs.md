# 2,000 servers on separate machines

## Problem

The simulators do not charge for packets, wake-ups or a slow processor. These runs put 2,000 server
processes and 150,000 volumes on virtual machines whose traffic passes through user-space tunnels on
their own cores. [measurements-0.1.0.md](measurements-0.1.0.md) has the figures; this is what was learned on the way.

## Sizing

A rehearsal with 42 servers on each 2-core machine used 42% of the processor when idle and 97% of the
host's allowance at 250 requests/s per machine. Two thirds of the idle cost was the tunnel: 16 links
and 3 controllers at 5 heartbeats/s, each followed by a TCP acknowledgement.

| option | outcome |
| --- | --- |
| The lower disk sends and the higher one replies, which carries the acknowledgement | Taken. Three packets instead of four by construction; not measured alone. |
| Idle links at 1 heartbeat/s, with fast probing on demand | Rejected on paper. Reads on idle links would pay a round trip for the lease, and the buddy would depend on the client to notice a dead primary. A real server has its own cores, where 80 messages/s cost nothing. |
| More cores | Taken: 190 for the hour, instead of 128. |

## The first pair of runs

| | the hour, `11dcb86`, 190 cores | 396,000 writes/s, `ce73fe4`, 848 cores |
| --- | --- | --- |
| All volumes reconfigured | by 2.3 s | by 6.3 s |
| Stall: 99%, longest | 2.3 s, 16.3 s (see the last section) | 6.8 s, 15.5 s |
| Write p99: before, after | 45, 78 ms | 127, 508 ms |
| Heal; its goal | 635; 697 s | 232; 176 s |

Their 563 million requests had no wrong read, lost write or error. They found:

1. **A cut-off leader kept granting.** For the 5 s until its appends timed out, it gave the servers
   beside it same-zone candidates. One machine with 38 servers logged 1,547 failed candidates and
   3,051 unreachable peers, and its zone ran at 91% processor. Grants now need a leadership that was
   confirmed within the last second.
2. **The new leader was deposed.** At 400,000 writes/s it took over 1.7 s after the cut, appended one
   record, and then spent more than 600 ms on 1,333 registrations and 78,000 requests. The second
   standby took over and everything started again: the last commit came 6 s after the cut. A new leader
   now gets 15 microseconds of silence per volume. A flat 2 s was tried first, and failed two
   small-cluster tests that expect a takeover in 750 ms. In the rerun at 200,000 writes/s there was one
   takeover, and 92% of the commits were in by 4.0 s.
3. **Hot volumes stalled for seconds with no fault.** The load generator aimed 750 writes/s at one block
   of a 512 KiB volume, and overlapping writes are serialized. It now redraws such a request, as a page
   cache would.
4. **Wrong guess:** 38 `primary_started` lines 5 s after a cut looked like late failovers. They were the
   log's rate-limit summaries.

## The second pair

In between, the takeover was overlapped with etcd's election and the leader's packets were cut
([controller-takeover.md](controller-takeover.md)), and small replays were batched. The hour then met its stall goals: the
standby took over 0.7 s after the cut, and 99,592 commits followed within 0.35 s. At full load the
failover itself also improved, from 6 s to 1.8 s for 98% of the volumes. Everything else in that run got
worse.

### What a write costs on these machines

About 1.4 ms of processor on the server machines and 0.3 ms on the client. Buddy's own processes take
about a quarter of the former; the rest is the tunnel, the kernel's workers and the host. Above about 80% of its
allowance a machine is throttled, and its latency rises steeply.

| rehearsal, 200 writes/s per server | cores per 2,000 servers | longest stall | write p99 |
| --- | --- | --- | --- |
| 108 servers, ext4, 25% reads, `1da285c` | 1,090 | 1.05 s | 31 to 35 ms |
| 124 servers, ext4, 10% reads, `9aef632` | 950 | 2.81 s; one machine lost its peers at the cut | 41 to 63 ms after the heal |
| The same on tmpfs | 950 | 1.09 s | 29 to 39 ms after the heal |

892 cores were available for the full run. tmpfs and fewer reads would have made it easier, but it was
the repeat of a failed test, so it kept ext4 and 25% reads. The volumes grew from 512 KiB to 1 MiB,
because 128 outstanding requests on 128 blocks stall a hot volume by their overlaps alone. A reviewing model
found that as strict for the data verdicts, but easier for stalls, so the two full-load runs' stalls are
not comparable. Neither size makes a full copy much longer than the outage: 48% of the affected bytes changed.

### Wrong guess: that the rehearsal's density would carry over

It did not. The client machines had 11,600 requests/s each instead of 9,200, and the busiest ran at 100%. Each client
thread also used about 800 servers instead of 124, so probably fewer requests shared a packet. The bare
echo's median rose from 4 ms to 35 ms before any fault.

The run was one unattended sequence, so it went on although the fault-free period had already failed:

| period | observation |
| --- | --- |
| The 45 s before the cut | 99,000 reconfigurations; up to 11,834 volumes unavailable; 1,317 volumes stalled for over 5 s, one for 31 s |
| The whole run | 7,499 volumes stalled for over 5 s; for 228 of them the longest stall began at the cut. 4% of the offered requests were skipped at a full backlog |
| 150 s after the heal | The replay had ended, but 2,000 to 8,000 volumes stayed degraded by new reconfigurations |

A stall here includes the time for which a volume's backlog stays full, so an overloaded volume counts
as stalled while it is being served. The records cannot separate that from a wait for a failover.

### Overload looks like failure

A server that is silent for 0.7 s loses its roles, whatever the reason, and the reconfiguration adds work
to machines that were already overloaded. The hour's unthrottled prefill showed the same on links: it
filled the 1 Gbit/s zone links for 100 s, and caused 148,000 reconfigurations. All had healed within
seconds of its end, with no full copy.

No data was at risk, and the rate did not run away, but a longer timeout would probably have served these runs
better. Not tried: scaling the failure timeout with a link's measured round trip. It trades against the
1.5 s stall goal, and needs machines of this size to evaluate. [overload.md](overload.md) later reproduced this on one
machine, where the rate did run away, and found that resends matter more than the timeout.

## A mistake in the first hour's method

To avoid a burst of 375,000 probes/s on the small cluster, the probes were spread over 20 s. The bench
dates a probe that takes over 100 ms from the fault, which is right only when probes follow the fault
closely. Thirteen volumes were recorded with stalls of 5 to 16 s, all starting exactly at the fault.
`--probe-fraction` with the default spread is the right tool, and the later runs use it.
