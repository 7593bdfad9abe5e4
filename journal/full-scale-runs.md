# 2,000 servers on separate machines

## Problem

The simulators do not charge for packets, wake-ups or a slow processor. These runs put 2,000 server
processes and 150,000 volumes on virtual machines whose traffic passes through user-space tunnels on
their own cores. `docs/results.md` has the figures; this is what was learned on the way.

## Sizing

A rehearsal with 42 servers on each 2-core machine used 42% of the processor when idle and 97% of the
host's allowance at 250 requests/s per machine. Two thirds of the idle cost was the tunnel: 16 links
and 3 controllers at 5 heartbeats/s, each followed by a TCP acknowledgement.

| option | outcome |
| --- | --- |
| The lower disk sends and the higher one replies, which carries the acknowledgement | Taken. Three packets instead of four by construction; not measured alone. |
| Idle links at 1 heartbeat/s, with fast probing on demand | Rejected on paper. Reads on idle links would pay a round trip for the lease, and the buddy would depend on the client to notice a dead primary. A real server has its own cores, where 80 messages/s cost nothing. |
| More cores | Taken: 190 for the hour, instead of 128. |

## What the runs found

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

## What is still wrong

At 200,000 and 400,000 writes/s the test network was saturated: a bare 4 KiB echo had a p99 of 14 to
51 ms, and hosts stole up to 16% of the controllers' processor time. A volume may have 128 requests
outstanding, so one that sends 3,000/s falls behind at 43 ms per write and is counted as stalled for as
long as that lasts. That fits the stalls of up to 15.5 s on a few volumes far from the fault, and those
of up to 2.5 s without any fault, but it was not confirmed per volume.

It does not explain the failover itself, which took 1.5 s to elect and about 2.5 s to commit, against
under 2 s in all on the lightly loaded machines. Not yet tried:

- Bound one iteration of the controller's loop, so that the first grants leave while later requests are
  still being read. Today each stage waits for the whole previous one.
- Keep clients' route subscriptions on the standbys, so that 150,000 lookups do not compete with the
  grants.
- Heal with fewer lease updates. After the 30 s cut, small replays finished at about 800 volumes/s and
  used under a tenth of the budget.

## A mistake in the hour's method

To avoid a burst of 375,000 probes/s on the small cluster, the probes were spread over 20 s. The bench
dates a probe that takes over 100 ms from the fault, which is right only when probes follow the fault
closely. Thirteen volumes were recorded with stalls of 5 to 16 s, all starting exactly at the fault.
`--probe-fraction` with the default spread is the right tool, and the later runs use it.
