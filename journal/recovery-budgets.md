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
the mean. Placement that evens out the bytes per partner would halve the time, and is not built.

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
