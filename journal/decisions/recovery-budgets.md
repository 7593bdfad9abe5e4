# Budgets, feedback and partners

All figures come from the fleet simulator (`docs/fleet-simulator.md`), one seed.

## Scope and feedback

`scenarios/fleet/comparison.toml` with `--set budget_scope=... --set is_latency_feedback_enabled=...`: the
replay after a 10-minute zone outage. The zone link's capacity is 2.5 times its budget, and the returning
servers' budgets add up to 6.5 times it.

| scope | feedback | worst p99, affected / others | false suspicions | reconfigurations | busiest link / budget | time to heal |
| --- | --- | --- | --- | --- | --- | --- |
| server only | off | 1,057 / 4.0 ms | 689 | 17,627 | 2.59 | 34 s |
| server only | on | 435 / 3.6 ms | 64 | 8,471 | 2.28 | 38 s |
| server, rack, zone | off | 3.1 / 2.8 ms | 0 | 7,627 | 0.99 | 68 s |
| server, rack, zone | on | 3.1 / 2.8 ms | 0 | 7,627 | 0.99 | 68 s |

Even a replay saturates the zone link if only servers are limited. Feedback removes most of the false
suspicions, but it reacts to congestion that guests have already felt, and keeps probing for more. With
all three ceilings it never triggers. It stays on as the protection against a budget that is set too
high. It does not defend a p99 below its 4 ms threshold; only the budget does.

## Partners

`scenarios/fleet/one_server.toml --run-time 2m --set partner_count=N`: one server of 201 is lost, with
about 150 copies and 41 TB.

| partners | full-copy rate | estimated time to heal |
| --- | --- | --- |
| 4 | 384 MB/s | 36 h |
| 8 | 768 MB/s | 22 h |
| 16 | 1,537 MB/s | 15 h |
| 32 | 2,998 MB/s | 9.5 h |
| 64 | 4,840 MB/s | 5.3 h |

Up to 16 partners, each sends 91.6% of its budget as block data. The expected time for 16 was 7.4 h, the
bytes over the total rate. That was wrong: each volume has one source, and the busiest partner holds twice
the mean. Placement now evens out the bytes per partner; see below.

The zone outage does not depend on the count: with 4, 8, 16 and 32 partners the longest stall was 0.69 to
0.72 s, and the heal took 1.10 to 1.11 times what the budget implies. More partners cost links and
heartbeats, which this simulator does not charge for, and make it likelier that two failed servers share a
volume: 16 in 1,999 pairs of servers, against 64 in 1,999. The default stays 16.

## Allocator design

| question | options | choice |
| --- | --- | --- |
| Acknowledgements | a flat allowance; a small weight on the reverse links; a capacity cut where the reverse direction has flows | The last. A flat allowance leaves 92% everywhere. With weights, a saturated link freezes the flows that only send acknowledgements over it, and starves lower priorities. |
| Shares | equal; weighted by backlog | Weighted. With equal shares and smallest-first order, the server with the busiest volume runs alone at the end: up to 70 s at the server budget, after 60 s for all the others. This was argued, not measured. |
| Reusing a rate | at lease expiry; on acknowledgement | On acknowledgement, which the source sends at once. A source gets no new lease while a decrease is unacknowledged, except a renewal; otherwise a stream of decreases would never free anything. |
| Moving back | a fixed rate; a bound on unanswered directives | A bound of 256. It adapts to the control log's latency, and keeps at most 0.26% of 100,000 volumes paused. |

With few changed bytes the reconfigurations are the limit, not the budget. After a 20 s outage at full
scale, 100,187 volumes took 15 s after the hold-down, where the budget implied 4.4 s.

## The planner's processor time

With the controller's time charged, a 3-minute outage at full scale cost 38 s of processor time, on a loaded
machine. The planner used 16 s of it: 9.8 s planning volumes and taking their steps, 2.6 s republishing flow
weights, 2.5 s allocating and sending leases, and 1.3 s classifying disks. Its longest step took 16 ms, and the
others at most 7.3 ms. Weights are now refreshed in slices of 8 endpoints per tick; that gain was not measured by
itself. A volume is still planned again after every change to its record, several times per heal, which is the
next thing to reduce.

## Many small replays

On real servers, small replays finished at about 800 volumes/s and used a tenth of the budget. The fleet
simulator did not show that until it charged the controller per packet (`controller_packet_time`,
`cbc0dc8`): each volume cost its own directive, grant, commit, order, lease, result and release.

Both cases have 2,000 servers, 150,000 volumes and 50 microseconds per packet, with one run per cell. The first
has 64 KiB volumes, 5,000 writes/s, a 60 s cut and a zone budget of 10 MiB/s. The second has 512 KiB volumes,
200,000 writes/s, a 30 s cut and 192 MiB/s. The cost per packet of the first three rows was 75 microseconds,
so only the rows within each group compare.

| build | 64 KiB: heal, packets | 512 KiB: heal, packets |
| --- | --- | --- |
| Before | 5,566 volumes left after 110 s, 2.69 million | 29,433 left after 100 s, 2.49 million |
| A flow's small fills admitted together (`f3e1947`) | 82 s, 1.74 million | 349 left, 1.94 million |
| Small rate changes at a bounded frequency (`af1b107`) | 86 s, 1.69 million | 584 left, 1.89 million |
| The same at 50 microseconds | 47 s, 1.67 million | 68 s, 1.84 million |
| Results batched for 200 ms (`bc80c0b`) | 46 s, 1.58 million | 58 s, 1.71 million |
| The budget implies | 37 s | 42 s |

Lease updates were the first suspect, and a wrong one: bounding them saved 3% of the packets and no time.
Batched admission gave nearly all of the gain. With 120 real servers and 18,000 volumes of 64 KiB, the two
changes shortened the heal from 13.6 to 12.5 s (one run each), of which 5 s is the hold-down.

## Feedback that probes

`server-remove` once used 48% of its budget, because other work on the machine had raised the write latency.
The feedback descended to its floor before it accepted that, and each new flow started again at full rate.
Now the share belongs to the server. When decreases have not lowered the latency by a tenth, it measures the
remaining latency, sets the threshold to twice that, and returns to the full lease (`742b18f`).

| `server-remove` beside 48 busy loops on its 12 cores, one run each | median budget use | heal |
| --- | --- | --- |
| Before | 90.4% | 25.3 s |
| Probing | 91.8% | 22.7 s |

That load did not reproduce the 48%. `latency_feedback_test.cpp` covers the cases: constant, fluctuating,
proportional and saturated latency.

## Bytes per partner

A lost server heals as fast as its busiest partner sends. The test is `one_server.toml` with volumes of 0.5
to 5 GB and 400 writes/s, so that it ends within the run; seeds 1 to 3. An even spread would take 265 s.

| choice of a new volume's buddy | time to heal |
| --- | --- |
| The least loaded partner, with noise of three copies | 445, 462, 535 s |
| Load plus 4 times the bytes that the pair shares | 311, 408, 450 s |
| Load plus 16 times those bytes | 384, 326, 413 s |

The weight is 4, because 16 is no better within the spread of the seeds. With equal sizes, the busiest
partner holds 11 volumes where the mean is 10, against 13 to 18 before. The rest of the gap to 265 s was not
traced. Full copies and moves still choose by load and noise.

## Moving back before admission

A volume kept its temporary buddy until its replay was admitted. The smallest replay goes first, so the
busiest volumes waited longest, and everything that they wrote meanwhile had to be replayed too. A volume with
at least 1 MiB to replay now moves back at once, using at most half of the directives (`991300f`). Every
write still has two copies, because the temporary buddy is retained. Smaller replays wait for their batch.

| one run each | replayed / changed bytes | time to heal | volume-hours without two complete copies |
| --- | --- | --- | --- |
| `fast_writers.toml --scale-percent 3` | 1.14 -> 1.00 | 484 -> 417 s | 534 -> 533 |
| `comparison.toml` | 1.03 -> 1.01 | 76 -> 74 s | 518 -> 525 |
| `headroom.toml --outage 1m --run-time 4m` | 1.57 -> 1.57 | 71 -> 71 s | 12,880 -> 12,890 |

- The exposure can rise a little. The likely cause: a large replay of an admitted batch now starts before the
  small ones have moved back, and they queue behind it.
- The last row gains nothing. Half a million mostly small replays probably use all 250 plans of each tick, and
  early returns get only what admission leaves. Giving them their own share was not tried.
- No schedule of `buddy simulate` is known to reach the threshold, so 3,000 were run with it set to 0. All passed.

## Repeated at `991300f`

The comparisons at the top of this page, with the same commands:

| scope | feedback | worst p99, affected / others | false suspicions | busiest link / budget | time to heal |
| --- | --- | --- | --- | --- | --- |
| server only | off | 1,110 / 4.0 ms | 766 | 2.54 | 41 s |
| server only | on | 579 / 3.6 ms | 38 | 2.16 | 47 s |
| server, rack, zone | off or on | 3.1 / 2.8 ms | 0 | 0.99 | 74 s |

| partners | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| estimated time to replace a server | 30 h | 15 h | 8.9 h | 7.1 h | 4.4 h |

The conclusions hold. The heals are longer because this random sequence changes 9% more bytes. Even bytes per
partner cut the replacement with 16 partners from 15 h to 8.9 h, where 7.4 h is the limit.

## Two overruns on real links

The independent check found both in captured packets. The simulator had missed them, because its checker
counted only stream bytes, which left 4.6% of slack.

| cause | highest use | fix |
| --- | --- | --- |
| A source paces by its own clock, and that was 4% fast | 103.3 to 103.7%, in 2 of 2 runs | Capacities are divided by 1.04 (`1ea9ce0`). Re-copy is 3.8% slower. |
| A flow below 160 KiB/s sends one block per frame: 4,472 bytes forwards for 4,208 of the stream (1.063, where 1.046 was allowed), and 188 back (4.2%, where 2.5% was allowed) | 100.07 to 100.44%, in 3 of 6 runs | Each frame pays for its packets (`31bca31`) |

| option for small frames | result |
| --- | --- |
| Size both constants for one block | Costs large frames about 3%, and frames without a block still exceed them |
| One token bucket, charged with the larger of the forward bytes and the reverse bytes / 2.5% | A one-block frame would cost 10 KB |
| A reverse rate in each lease | Exact, but a protocol change and a second reservation per flow. Not built. |
| A token bucket per direction, with a reverse rate that source and allocator both derive from the lease | Chosen; `rpc/fill_cost.h` has it. Large frames keep their rate. |

Reading the code for the same kind of error found five more. None was seen in a capture:

- Handshakes were free, and a flow reconnects twice a second while its target refuses.
- A flow without a lease kept its connection, whose keepalive probes nothing paid for.
- A scan limited only data, so a slow flow's frame could hold hundreds of tombstones, far above its burst.
- A new flow's replies used the reverse link before the opposing leases had been lowered, and their room was
  reused before a withdrawn lease had expired.
- The window counted forward bytes, so a slow disk could release about 200 replies at once.

The checker now counts headers and acknowledgements. With the old pacing, the two small-frame cases of
`FillBudgetTest` fail at 100.2 and 100.5%. 500 random schedules still pass with it, and also without the clock
margin, since few of them saturate a link for 10 s. The directed tests are what guards these rules.

After the fix, `lower_budget_during_drain` peaked at 84.9, 88.6 and 89.7%, and `drain_with_fast_clocks` at
90.3, 90.6 and 91.2%. Those links have slow flows in both directions, so they reserve the full 10% for replies and
use about 4%.

The margins leave the heal goal little room. In two `zone-partition` drills, the heal took 19.93 s against a goal
of 19.63 s (ext4, a busy disk, budget use 87.3%) and 18.97 s against 19.27 s (tmpfs, 88.4%). Before both fixes
it took 19.0 s against 19.5 s, at 92%.

## The floor on budget use

`server-remove` failed its floor of 90% with a median of 87.4%, and `4f8fd9a` lowered the floor to 86.5%. An
independent review of that commit **agrees: no fix reaches 90% in this drill while the budget promise holds.** A
second run had the same median, and its link samples show the zone links saturated in both directions.

| TCP payload on a link with fills in both directions, after | share of the budget |
| --- | --- |
| Headers and one acknowledgement per two segments: 1,448 / (1,514 + 33) | 93.6% |
| A source's clock that is 4% fast | 90.0% |
| A burst of 100 ms in 10 s | 89.1% |
| 2.6% reserved for replies and acknowledgements, instead of 2.3% | 88.8% |
| Measured | 87.4% |

- 90.0% needs no burst, no reply and no partial segment. Timing the leases by the controller's clock would
  not help, because it may be 4% fast too.
- The new floor is 90 / 1.04. It is as strict as the old one: the product passes it by 0.9 points, and passed the old one by 2.
- The clock does not explain the whole loss: 92 / 1.04 is 88.5. The rest probably comes from `31bca31`, which reserves
  8 KiB/s of replies per opposing flow. Nine flows on a link of 8 MiB/s cost 0.8 points, and large frames use little
  of that reserve. A reverse rate in each lease could recover some of it, up to the 89.1%.
- One opposing flow, however slow, costs a link the whole reserve of 2.3 points. With fills mostly in one direction, that is
  waste, and 90% is reachable. It does not apply to this drill.

## Frozen sources

A source that is frozen with its clock resumes with a valid lease. The leader kept room for one window, in memory only, and the
promise excused a change of the leader and a frozen target. `FrozenFlowTest` shows 100.4% of a zone budget in that case.

| option | outcome |
| --- | --- |
| Shorter leases, so that a whole lease fits the slack | 1% of a window is 100 ms, below a round trip of 400 ms. |
| Charge every silent source its whole lease | A dead source would cost up to 21% of its links instead of 1.5%. |
| A new leader assumes the worst of each absent server | A zone outage would cost a fifth of every budget, even if no fill had been running. |
| Record a ceiling per flow in the log, and charge the whole lease only while the target is silent too | Taken. |

A rebooted target was a third hole. Its clock restarts below the lease's end, so a resumed source sent 145 KB where a window is 20 KB.

No protocol can recall a frame from a host that froze between its last check and its send, and a budget of 0 has no room for it. So the
3 s of a lowered budget count on the sender's clock.

| fleet simulator, one run each, without -> with ceilings | heal | log bytes | controller CPU |
| --- | --- | --- | --- |
| `comparison.toml` | 78 -> 78 s | 432 -> 606 KiB | 1.2 -> 1.5 s |
| `zone_outage.toml --outage 1m --run-time 3m` | 37 -> 37 s | 6.7 -> 13.2 MiB | 27.9 -> 31.0 s |

The machine was busy, so the CPU times are noisy. Ceilings are rounded up to a power of two, so a later leader can charge twice the lease.

A second run of the zone outage had equal stalls (p99 0.93 s) and an equal busiest second of the log (1.3 MiB), so the records stay.
Two holes concerned changes of the budget. Lowering it by 1% cut a frozen pair's charge from 21% to 10%, which gave 103% of the new
budget. A raised budget was leased before its record was durable, although a new leader limits a ceiling to the recorded budgets.
