# A ceiling and a floor that follow the guests' load

## Problem

The replay was too fast on quiet hardware, and too slow on noisy hosts.

| observation | cause |
| --- | --- |
| At 20% use, three cases of the heal matrix missed the p99 goal, and healed in a third of their time | The window holds the median delay at a target, and a median shows no queue below 50% use. Scaling that target by the source's p99 had no effect there, because it cannot fall below the path's own delay |
| On 2,016 servers, 79% of the volumes healed in 45 s, and 1,016 were left after 100 s | On a host that lost 40% of its time, every source sent 150 KB/s for 70 s, which is the minimum of 16 KiB/s for each flow. Every delay exceeded the target, and the floor of a twentieth of a block per write latency was no higher |
| Behind a delay of 220 to 320 ms, 16 MiB took over 10 minutes | Only a constant delay counted as a longer path |

Figures are single runs of `buddy simulate-heal` with seed 71, 6 servers, 120 volumes and 600 requests/s. A cell is the affected volumes' p99 in the worst 10 s, and the
time to heal. The goals are 4.6 ms on zone links and 3.6 ms on processors.

## The ceiling

A second, slow control bounds the rate. The question was what it should measure.

| the ceiling follows | zone links 20%, outage of 600 s | processors 20% | processors 30% with jitter |
| --- | --- | --- | --- |
| No ceiling | 5.4 ms, 180 s | 6.1 ms, 169 s | 30 ms, 62 s (seed 5) |
| The frames' p90, against the writes' usual one plus the allowance | 5.1 ms, 183 s | 3.8 ms, 198 s | |
| The frames' p95, against the writes' p90 plus 40% of the allowance | 4.4 ms | 3.5 ms | 30 ms, **568 s** (seed 5) |
| The mean of the source's writes, with the scaled target (outage of 300 s) | 4.1 ms | 4.0 ms | 31 ms, 93 s |
| **The same without the scaled target** (outage of 300 s) | 4.1 ms | 3.5 ms | 32 ms, 77 s |

- **Wrong guess: that the flow's own frames are the better probe,** because there are more of them and they take the right path. They are paced, and pause during bursts, so their p90 hardly rose
  between 0.4 and 4.5 MB/s. A threshold that was tight enough on links passed all four missed cases, and then held a heal with jitter at its floor for no gain.
- The writes compare with their own past, so they need no offset. Their mean is a better signal than a quantile: with 75 samples per second, its noise is about one margin.
- The ceiling first limited the window. With jitter, the rate was then 60% of it. It now paces the frames.
- The scaled target and the phase "outage" are deleted. They also made every heal start slowly.

## The floor

`--starved-delay` reproduces the noisy host. From the heal on, one source gets its packets in batches. The outage is 120 s, with jitter, and the cells are the time to heal.

| change, each on top of the last | batches every 10 ms | 25 ms | 60 ms |
| --- | --- | --- | --- |
| Before | 575 s | over 600 s | over 600 s |
| A floor of a fifth of the source's write rate; a loss needs a retransmission | | 402 s | over 600 s |
| The floor yields to the lowest of 8 delays, and its window holds the latest delay | | 363 s | over 600 s |
| **Its window holds their mean** | | 301 s | 471 s |
| The lowest of 16 delays | 251 s | 292 s | 382 s |

The p99 did not change: 170 ms at 25 ms, which the batches cause. With 16 delays, a floor above the capacity kept a median queue of 29 ms, against a test's limit of 25.
The rule on retransmissions was not measured by itself. In a model of a target that pauses for 240 ms at a time, the old rule took each pause for a loss, and kept a tenth of the floor.

**The floor harmed a saturated processor.** With mixed sizes at 70%, it raised the unaffected volumes' p99 from 0.1 to 5.8 s. A source whose loop uses over half of a core now has no such floor, which gives 0.1 s again.

The replay behind 220 to 320 ms now takes 73 s. The flow accepts a band of delays whose lower end is constant.

## The status

- "About 0 B remaining": a replay's size was fixed at its start. After a short outage, the temporary buddy has not yet reported it, and each log entry counts as one block. That also removed the deadline's floor.
  This cause is from reading the code, and a unit test shows it. The original run was not repeated.
- "18 minutes" for a heal of 5: the estimate took a crawling flow's rate, although its floor would have ended it by the deadline.

## On separate machines

With a tenth of the fleet and a cut of 15 s, two runs before this change had 275 and 2,284 volumes left after 50 s. Two runs after it healed in 48 s. The p99 was unchanged within its noise.

## What is left is the store's cleaning

With seed 171 at `66dd06b4`, 29 of 35 cases met every goal, and all cases on links did. Four misses were on disks, and two on processors.

**Wrong guess, in [calm-heal.md](calm-heal.md): that the miss on processors is the replay's start.** A trace of each server's use showed 2,500 to 3,500 disk reads within half a second on the *sources*, at 60 to 85% of their processors,
while the replay ran at 2 to 3 MB/s. They come while temporary copies are released, and are probably the cleaner's, which read one block at a time. A slower replay only postponed them.

The six cases ran again after the cleaner began to read its victims in long requests, and then without any cleaning pass. The store's writes had changed too, so the disks are calibrated differently. A cell is the p99 in ms, and over its goal.

| case | `66dd06b4` | long reads | no cleaning |
| --- | --- | --- | --- |
| Processors 20%, long | 5.1; 1.30 | 3.8; 0.91 | 3.8 |
| Processors 30%, mixed | 10.8; 1.03 | 7.2; 0.83 | 7.4 |
| Disks 30%, 4 KiB | 3.5; 1.01 | 6.1; 0.95 | 2.6 |
| Disks 30%, mixed | 41; 1.28 | 45; 1.02 | 5.6 |
| Disks 70%, mixed | 164; 1.39 | 205; 1.16 | 18 |
| Disks 20%, long | 7.2; 1.06 | 22.5; 2.04 | 10.2 |

**The limit on disks is the cleaner,** whose passes are not spread over time, and which sets the fault-free p99 too. The replay of the long case already runs at its floor, and ends after 572 s.

## The trade-off on a fresh seed

The whole matrix ran with seed 271 on the final store and client, once as it is and once with this change reverted. **By the count of cases, the change is a loss.**

| | reverted | with the ceiling and the floor |
| --- | --- | --- |
| Cases that meet every goal | 28 | 24 |
| Zone links; server links; processors at 20%, long | 1.12; 1.10; 0.97 | 1.01; 0.96; 0.81 |
| Their heals, s | 157; 147; 111 | 273; 203; 223 |
| Server links at 50%, long; at 70% | 0.88; 0.88 | 1.04; 1.03 |
| Zone links at 70%, mixed, once the primaries are back | 0.74 | 1.02 |
| Disks at 30%: 4 KiB; doubled load | 0.92; 0.88 | 1.22; 1.01 |
| The five other cases on disks | 1.10 to 3.58 | 1.08 to 2.83 |
| Mean time to heal of the 25 cases with an outage of 8 or 15 s at 30 or 70% | 60 s | 41 s |

The ceiling calms the light loads, as intended. The floor, the calm rate and the faster start cost five cases, four of them by at most 4%. Which of the three does so was not measured.
The change stays, because without the floor the heal on noisy hosts misses its deadline in the simulator, and crawled on separate machines. The next thing to try is a calm rate of 25%, with a floor that
applies only while the delays do not fall when the flow slows down.
