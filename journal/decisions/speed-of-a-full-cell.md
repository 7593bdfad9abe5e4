# The sum of the speed work on a full cell

`scenarios/full-cell.toml` ran on a 32-core virtual machine with tmpfs, alternately and three times each. The host withheld 77 and 57 s of processor time from the first pair, and at most 11 s from
the others. No run had a wrong read or a lost write. The later build includes the drill's cheaper router, which is about 1.5% of a run and no gain of the product.

| figure | 22e8773c | e9dbfb3d | goal | verdict |
| --- | --- | --- | --- | --- |
| Stall of 99% of the affected volumes, s | 1.06; 0.51; 0.51 | 0.61; 0.53; 0.44 | 0.30 | Missed, and no gain beyond the spread |
| Their median, s | 0.77; 0.20; 0.29 | 0.34; 0.21; 0.08 | | |
| Write p99 before the cut, affected volumes, ms | 98; 37; 32 | 39; 20; 17 | 5 | Missed; about half |
| The same after the heal, ms | 172; 86; 82 | 63; 37; 37 | | Under half |
| The latter over the former | 1.75; 2.33; 2.58 | 1.63; 1.80; 2.12 | 1.2 | Missed |
| Processor time, s | 2,547; 2,439; 2,425 | 2,307; 2,339; 2,341 | 1,700 | Missed; 4% less |
| Time to two copies, s | 36.8; 36.1; 36.6 | 21.3; 19.8; 20.0 | 20 | At the goal |
| Replayed over changed bytes | 1.17; 1.17; 1.17 | 1.01; 1.02; 1.01 | 1.1 | Met |

| phase | its timeline, its changes and what stands in the way |
| --- | --- |
| A request | [The wake-ups, and the load generator's wait for a core](requests-of-a-full-cell.md). [The store's part](store-in-memory.md) |
| The failover | [The saturated processors, and then the leader's one thread](failover-of-a-full-cell.md) |
| The heal | [It still takes 3.5 cores for 10 s](heal-of-a-full-cell.md) |

**The simulated heals** meet every goal in 27 of 35 cases, against 24. Rack links with a doubled load became a miss, at 1.61 times the goal instead of 0.69. The cause was not examined; the faster return in batches is the suspect.

**Not measured yet:** the failover's commit against its parent, the sum on another seed, with mixed sizes, on ext4 and with a cut of ten minutes.
