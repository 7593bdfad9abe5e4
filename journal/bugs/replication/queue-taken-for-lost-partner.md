# A queue of seconds is taken for a lost partner

**Found by** the model that tested overloads in the simulator.

**Symptom.** In `OverloadTest`, 16 volumes put 32 s of writes into one shared queue of 512 KiB/s. No server fails, but 95 of 100 seeds
had failovers, up to 51, and the slowest took over twice the transfer time.

## Causes and fixes

Each row adds to those above it. The figures cover 100 seeds, and 200 or 300 in the last two rows.

| cause | rule | mean, s | longest, s | seeds with a failover |
| --- | --- | --- | --- | --- |
| | Before | 49.5 | 64.8 | 95% |
| After 2 s of silence, links were closed and everything was sent again. They then recovered in any order, so some looked healthy beside a silent one | A second connection replaces the first only once its handshake has finished. Without one, the first is closed after 10 s | 64.0 | 94.7 | 88% |
| A write left the client's window after 1 s, so a whole window followed every second. And after 20 s, a volume with a backlog got the burst of 1 MiB again | Overdue writes make room for one block at a time. Bursts resume once the backlog has cleared | 45.9 | 55.6 | 96% |
| The minimum rates keep the round trip near 400 ms. A pair with a backlog left a link of 401 ms for one of 385 ms, and the new epoch's larger window filled the queue again | A link must be 400 ms slower than another, if that one was late too within 30 s | 43.8 | 44.4 | 8% |
| Single samples of one queue differed by 650 ms. At the end of the burst, 246 ms counted as three times slower than 16 ms | Two samples, or 800 ms. A link that is timely again is kept | 43.5 | 44.1 | 0 of 300 |

The first rule alone made it worse: closing the connection had been what reset the client's window.

With these rules, a pair with a backlog can trust a congested member's only timely link even if both members are complete. That had been
rejected in [rare-stalls.md](../../decisions/rare-stalls.md), because it failed this test. It ends a stall of 7.9 s.

## Failed attempts

- Each replica withheld its report of the backlog if its own server's links shared a queue. A buddy then hid the backlog from a primary that had a
  timely link, and `OnlyCompleteMemberWithABacklogUsesItsOnlyTimelyLink` failed. Each server now describes only its own links.
- Without the limit of 800 ms on one sample, a client whose link carried 20 kB/s after an overload exceeded the stall bound in 19 of 100 seeds.
  With it, none does.

**Cost.** Within 30 s of a congestion, a slow link that is under 400 ms slower than all others keeps its pairs.

**Tests.** `OverloadTest.BurstOnSaturatedNetwork*`, `QueueOfSecondsClosesNoConnection`, and `StallBoundTest.CompletePairWithABacklogUsesItsOnlyTimelyLink`.
`StallChecker` now bounds stalls on shared queues and lossy links too.

## Left

No write of the burst finishes in its first 10 s. The 1.7 MiB that leave before the client has any sample need 6.6 s, and the primary refuses them
after 3 s.

`StormTest` has the other cases as expected failures, with 9 servers and 36 volumes. These ranges of 40 seeds precede
[lost-segment-taken-for-lost-server.md](lost-segment-taken-for-lost-server.md).

| case | needless reconfigurations before: mean, most | after | longest request before, s | after |
| --- | --- | --- | --- | --- |
| The load exceeds links with 0.5% loss | 19, 45 | 11, 56 | 12 | 15 |
| A zone outage saturates such links | 36, 102 | 25, 55 | 30 | 30 |

In the second case the load is 96% of the remaining links' capacity, so any uneven choice of buddies overloads a server.

Loss alone keeps the bound. At 0.5%, 5% and 30% on every link, the longest requests of 20 seeds took 0.5, 1.5 and 2.9 s. It still causes 3, 16 and 8
needless reconfigurations in 20 s.
