# Stalls, the frozen source, and what was weaker than at `939eee5`

The audit of `4b5aa8b` left twelve stall seeds besides those of the client's window, and three budget overruns.
All figures are from the simulator. A change of timing replaces a seed's faults, so each stall fix was applied
to `4b5aa8b` and switched on 5.1 s before the violation.

## Stalls

| seeds | cause | rule | longest stall, from over 5 s |
| --- | --- | --- | --- |
| 810017843, 935002474, 935010545, 935034634 | The client asked for a handover after seven refusals, and the primary held each attempt for 3 s | Ask when the oldest attempt has made no progress for 2 s | 1.7, 1.4, 1.1, 1.1 s |
| 810031705, 935006676, 935027763 | A degraded link waited 4 s, or 8 s after a one-way cut. Under congestion the controller added 2 s | Link and controller share one limit of 2 s | 2.4, 1.4, 2.8 s |
| 810030905 | A link that only the peer needed was deleted at its first timeout, so every successor began with 150 ms again. Its first echo then counted as a recovery, which excluded it for 1 s | Keep a link while its connection is open. A handshake of four promised round trips is no fault | 3.7 s |

`health/stall_bound.h` derives the 2 s: a failover takes 3 s if every link and disk is at its promised limit.
That sum omits etcd's 300 ms, a new link's handshake and a failed attempt. So the bound is tested, not proven,
for the case that all of these coincide with the longest detection.

| option | result |
| --- | --- |
| Remove the congestion factor | Not taken: a link with a round trip above 1 s would be unreachable between any two echoes |
| Add the detection time to the report's age | Not taken: the age also decides which member goes first, so an incomplete member would stop waiting for the complete one. The report has a separate field |
| Give a new link 1.6 s before its first timeout | Not taken: candidates are tried in turn, so four unreachable ones would exceed the bound. The short timeout moves on, while the handshake continues |
| Time the client's wait by its clock | A paused gateway would move all its primaries on resuming. It counts ticks |
| Restart that count at any success | The first version. The lineage workload found a clone whose primary served writes but could not reach the parent |

The first four seeds also needed the restart proof, which has since been removed.
`KeepsWaitingForSlowServerThatAnswersPings` required that a client tells the buddy nothing for 4 s, which was the
defect. It now requires only that nothing is resent.

### Found afterwards

| found by | cause | rule |
| --- | --- | --- |
| Reading `Link`; a directed test stalled for all its 8 s | At a round trip of 400 ms, two servers that connected at once each adopted the other's connection and closed their own, again and again | The tie-break lasts a whole handshake |
| A directed test with links at 390 ms, disks at 95 ms and etcd at 290 ms | Single faults took 3.2 to 4.6 s, but a primary that failed with the leader took 5.5 s. The standby spent 2 s on seven confirmation reads | Timely reads suffice once they span 0.7 s, the longest gap between a working leader's records, and count before a server waits. With 0.5 s `SlowLogTest` had 101 terms, against a limit of 100, and 169 if slower reads counted too |
| A fresh held schedule | **Exposed by the client's new rule:** a full buddy stalled the client, whose complaint then made every pair of the primary look no better | A primary may also improve its pair as rated without the complaint |
| A fresh held schedule | Two incomplete members declined the complete copy, because its link still lagged after a heal, and then avoided it for 5 s | Only a pair that serves may decline a candidate. The directed test then showed that the controller's congestion rules had the same gap |

With every latency near its limit, single faults take up to 4.70 s. A review tried the joint failure of primary and
leader at 200 fault times. A standby that had confirmed the silence still read the log once more after a server had
reported that it waits. That read added no evidence, and is gone.

| the leader | longest write with that read | without it |
| --- | --- | --- |
| Pauses | 5.08 s, and 10 fault times exceed the bound | 4.83 s |
| Loses power, so etcd holds an election | 5.16 s, or 4.7 s from the election's end | 5.16 s, or 4.6 s |

The first guess was that the read also explained the second row. A trace showed the election instead, during which
the bound's conditions do not hold.

The client's 2 s rule does not explain the handovers under overload. Four servers with capped disks received 128
writes for each volume at once. Both columns show a storm once a burst takes about 10 s, which is still open.

| volumes, disk rate | reconfigurations with the rule | without it |
| --- | --- | --- |
| 64, 4 MiB/s; 200, 8 MiB/s | 0 | 0 |
| 64, 2 MiB/s | 112 | 106 |
| 200, 4 MiB/s | 707 | 793 |
| 200, 2 MiB/s, first 20 s | 436 | 163 |

## The frozen source

A source that was frozen with its clock sent about 200 KB after resuming, at a budget of 128 KiB/s. Three of them
put 100.3% of a budget on a zone link (`FillBudgetTest`).

| option | result |
| --- | --- |
| Leave room for 2 s of every lease | Costs 20% of every budget |
| The target grants a credit per frame | A credit that arrives during the freeze looks fresh afterwards |
| Ask the target before each frame | The freeze can fall between the answer and the send. It doubles the packets |
| The lease also ends by the target's clock, which each reply carries | Chosen. The source stops after one window: under 20 KB in that test |
| Always leave room for that window | Costs 1.5 to 5%, and the drills pass their floor by 0.9 points |
| Leave room only for sources that let a lease expire unacknowledged | Chosen (`SilentFlows`) |

The window's floor of 32 KiB went too, because it was 2 s of the slowest flow.

**No protocol reaches zero bytes.** Every send follows some last check, the host can freeze between the two, and
it cannot observe that. `SourceThatWasFrozenWhileRecopyWasPausedSendsOnlyItsLastFrame` freezes a host after the
product has handed a frame to its socket. Seeds 810021485, 930026212 and 935003048 all had a budget of 0, and sent
4,406, 4,406 and 250 bytes.

So `BudgetChecker` has one new allowance. If a budget is lowered below one window per second while either end is
frozen, one window counts against the earlier budget, until that end's clock has run for 3 s. Every other byte
of a frozen source counts as before.

Not covered: a source and its target that are frozen together, and then reach no controller, use the rest of the
lease. A new leader does not know its predecessor's silent flows.

## The stall checker

| seeds | finding | rule now |
| --- | --- | --- |
| 810019543, 810038065, 935029249 | A readmitted server reopens its store without a new process | A member has restarted if its recorded incarnation did not promise the epoch |
| 935025867 | The only intact versions were on a server that had restarted while cut off from the controllers. It must not answer before they have checked its disk, but the checker counted it as present | A copy that reaches no controller is absent |

A volume that awaits a repair is now timed, except for requests that overlap a damaged block or an earlier such
request. The lineage workload keeps the exemption for the whole volume, because a rollback waits for every block.

Guests are timed through their gateway. The first 1,500 held schedules failed 7 times. In the three that were traced,
the gateway had lost power during a handshake, and the guest waited 30 s on the half-open connection. No gateway
can shorten that, so such a connection, or one in TCP's back-off, does not count as working.

## Promises

| condition added after `939eee5` | verdict |
| --- | --- |
| A frozen source may use its rate for 2 s | Removed. One window remains, as above |
| An attach needs the control plane; an etcd rollback may lose settings | Both went with the restart proofs |
| The volume is within its share | Right: no bound holds for a backlog beyond the hardware's rate. The old page excluded overload altogether |
| Above 32 disks, the other server is a partner | Right: others are found by trying them in turn. The old page said that several such attempts exceed the bound |
| A disk answers within 100 ms, and etcd within 300 ms | Stricter: the old page gave no number, and its checker exempted anything above 20 ms, links included |
| A damaged block waits for an absent copy | Right: the alternative is an I/O error for data that still exists |
| Leaders that fail less than 5 s apart | The old page had the same exception, also from the fourth takeover. Without the back-off, an overloaded leader would be deposed for ever |

## Tests

| test | verdict |
| --- | --- |
| `ReopensSilentChannel` waited 2.5 s | Restored to 2 s. The product had counted from the detection instead of the silence |
| `EscalatesAHungDisk` took five observations | Restored: hung at the first. Staying `slow` afterwards still takes more, because only a pause of the observer shows a 2 s operation just once |
| The round-trip test rises in two steps | Right: for its first 250 ms, a step to 350 ms equals a silent server, which must be replaced within 250 ms. A needless failover breaks no promise |
| The drill's minimum stall is 0.15 s instead of 0.5 s | Right: it only shows that the partition had an effect, and equals the shortest detection. The goal for a zone cut is now below 0.5 s |
