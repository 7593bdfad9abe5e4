# Heals at 70% use with mixed sizes stall busy volumes

**Found by** the model that ran the [heal matrix](../../decisions/heal-deadline.md). The section at the end has what fixed most of it.

**Symptom.** `buddy simulate-heal --mixed --rate=800 --use-percent=70 --outage=8` ran with 20 seeds on busy processors. Three had a p99 of 3 to
19 s, and in eleven a small write took over 5 s. So did one of three seeds each on zone and on rack links. No run had a false suspicion.
This was not tried on real processes.

## Causes

Traces of the clients' windows and of each resource's use showed two.

1. **The p99 of seconds is an overload.** The busiest server starts at 70%, and the failovers add about half. In seed 10, four servers stayed at 100% for
   about 30 s, and in seed 16 one. Placement ignores that load, and the paced rejoins prolong it. Small parts of congested windows add to it, but
   both seeds are as slow without the bulk window.
2. **The bulk window starves the busiest volume.** It yields to a queue of 2.5 ms, while ordinary requests, bursts and the replay keep 20 ms or more. On zone
   links with seed 2, one volume kept about 10 KiB in flight for 25 s, and its requests waited up to 16 s. Its small writes waited behind overlapping large ones.

## Failed attempts

The cells have the longest request of any size in seconds, from one run each. All attempts were undone.

| attempt | zone, seed 2 | rack, seed 1 | processors, seed 10 | why not |
| --- | --- | --- | --- | --- |
| None | 15.8 | 14.0 | 33.7 | |
| No bulk window | 0.7 | 1.0 | 30.2 | The p99 of the rack's unaffected volumes rose from 94 to 885 ms |
| A request that has waited 2 s tolerates a queue of 100 ms | 3.1 | 3.1 | 31.4 | Tenants with full queues do the same. `FortyVolumesSaturateSlowLink` failed, with a quiet p99 of 128 ms instead of 48. With 50 ms it failed too |
| The same with 20 ms | 9.7 | 5.3 | | Too little, and the p99 of processors with seed 6 rose from 0.2 to 5.5 s |
| Parts of at least 32 KiB | 11.6 | | 31.6 | It helped only seed 16 |
| The replay's floor tolerates a queue of 2 ms, not 20 | 8.2 | 13.0 | | Too little |

A client cannot tell whether it is above or below its share of a link. Shares that the servers assign, and failovers that consider load, were not tried.

## Fixes

[Large parts on a busy processor](../../decisions/processor-shares.md) and temporary buddies that are chosen by load removed the first cause.

For the second, a volume learns its demand from the intervals in which it was idle for 5% of the time. Below twice that demand, it tolerates a
queue of 40 ms. A tenant with a full queue is never idle, which tells the two apart. The longest small write after the heal, in
seconds, from one run each:

| | zone, seeds 2; 3; 4; 5 | rack, seeds 2; 3 | server, seeds 2; 3 |
| --- | --- | --- | --- |
| Without the demand | 6.3; 1.4; 0.13; 0.06 | 0.18; 1.7 | 0.20; 1.5 |
| Up to the demand | 4.5; 0.10; 0.14; 0.06 | 0.16; 0.51 | 0.21; 1.1 |
| **Up to twice the demand** | 1.6 (seed 2) | 0.11 (seed 3) | 0.11 (seed 3) |
| The same with a queue of 100 ms | 0.18 | 0.20 | 0.22 |

At the demand alone, a backlog never clears. Twice the demand raised the worst p99 of those three runs by 6 to 48%, and a queue of 100 ms by 48 to 150%.

**Tests.** `HealSimulationTest.MixedSizes*` for the second cause, and [others](outage-saturates-one-processor.md) for the first.

## The test was marginal

With seed 2 on zone links, the continued outage alone stalled the busiest volume for 6.3 s, and the heal passed only by relieving it in time. A faster start of the replay and other
changes took it from 3.9 to 6.5 s. A volume below twice its demand now tolerates 100 ms once a request has waited for 1 s. A tenant has no demand, so the third attempt's objection does not apply.

| 6 servers, zone links | seed 2 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Longest write before; after, s | 6.6; 1.5 | 0.25; 0.13 | 0.16; 0.16 | 0.33; 0.26 | 5.0; 1.3 | 0.22; 0.20 | 1.2; 0.59 | 1.1; 0.18 |
| p99 before; after, ms | 139; 155 | 110; 102 | 110; 126 | 131; 131 | 131; 147 | 163; 139 | 163; 180 | 126; 122 |

On busy processors, that raised the p99 of one of 16 seeds from 0.12 to 8.4 s and left 14 unchanged. So it does not apply there.
