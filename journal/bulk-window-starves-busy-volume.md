# Heals at 70% use with mixed sizes stall busy volumes

**Found by** the model that ran the [heal matrix](heal-deadline.md). It is not fixed.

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

**Tests.** `HealSimulationTest.MixedSizes*` are expected failures, one for each cause.
