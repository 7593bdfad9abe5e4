# What keeps the overload goals out of reach

The goal is that volumes at or below the mean rate keep twice their p99, stall for at most 250 ms and see no failover. It is missed in three ways. This entry has where the
quiet requests wait in each, and what was tried. Drills are single runs on a 32-core machine with a load average of 30 to 80.

## Ordinary volumes on saturated links

In `buddy drill overload`, 2,400 volumes offer about 1.3 times what the zone links carry.

| the overload window | write p50 once steady, ms | stall of the quiet volumes: median; longest, ms | longest stall, s | suspicions |
| --- | --- | --- | --- | --- |
| Unchanged | 790 | 896; 2,258 | 13.8 | 1,086 |
| A: a decrease goes straight to the tolerated queue. B: a late period of 0.3 s. Minimum rate 26 KiB/s | 111 | 121; 1,155 | 12.7 | 0 |
| The same, and at least 24 KiB | 135 | 141; 448 | 13.2 | 0 |
| The same without B | 147 | 234; 998 | 11.9 | 0 |
| A and B, 24 KiB, today's minimum rate of 256 KiB/s | 650 | 576; 1,457 | 11.7 | 312 |
| A, 28 KiB, 256 KiB/s, and a delay is never accepted as the path's | 700 | 662; 1,743 | 13.2 | 286 |
| The same with 16 KiB and 128 KiB/s | 130 | 238; 1,053 | 12.8 | 92 |

- **Wrong guess: that the stall of 13 s is a queue.** It stays when the queue is 111 ms. It belongs to six to eight volumes that ask for several times their share during the whole overload, and the load generator
  counts a full backlog as a stall. They are outside the bound's conditions, which the drill does not know. No sender can meet that limit.
- **The limit is the minimum rate.** A busy volume's share here is about 43 requests/s (24 KiB per 140 ms), and the minimum rate is 64. That rate is what clears 128 requests within the stall bound on the slowest promised path,
  and a window cannot tell that path from a queue. Every row without suspicions gives it up. The stall bound ranks higher, and starved hosts of the full fleet already stalled for 5.5 s on small windows. So none was kept.
- Once a volume is at its minimum rate, it takes the queue for the path's delay, and tolerates 100 ms more. In `FairnessTest.MinimumRatesOfOrdinaryVolumesExceedLink`, the quiet volumes' longest request so rises from 0.4 s to
  between 4 and 7 s within 40 s.
- Not tried: a higher DSCP for heartbeats and the control plane, which the drill's queues would ignore; and a mark from the network, such as ECN, which would tell a queue from a path.

## A window that regrew too slowly

On the full fleet, volumes of a client host that lost half of its time stalled for 5.5 s, and waited for up to 5.2 s in the client. A guest with three requests in flight has its window cut to about one block, and it then grew by a fraction
of a block per round trip. In `FlowControlTest.BurstAfterADecreaseGetsTheMinimumRate`, 99 of 128 requests had left after 3 s. That this caused those stalls is likely, and not shown.

| below its minimum rate, a window doubles | result |
| --- | --- |
| Both windows | Five `FairnessTest` runs failed, with quiet stalls of 270 to 350 ms |
| The overload window | Every test passed, and this was committed. The new test above then showed a longest request of 2.9 to 4.4 s after 8 to 12 s, against 0.6 to 0.9 s |
| **The overload window, up to 64 KiB** | 1.1 to 1.2 s in the same runs |

## A bulk tenant on links

Traces of every reply to the tenant's 40 volumes:

| | network time, median | base delay; its true value | tolerated queue | window |
| --- | --- | --- | --- | --- |
| `FortyVolumesSaturateSlowLink`, first 5 s | 13.4 ms | 0.5; 0.5 ms | 2.5 ms | 4 KiB |
| The same, later | 35 ms | 12; 0.5 ms | 17 to 20 ms | 10 KiB |
| `tenant/link-writes` | 17 ms | 4; 0.3 ms | 6 ms | 14 KiB |

The quiet requests wait in that queue, and under 0.04 ms in their client. One block per volume is 13 ms on the simulated link. The drain keeps that block, so the queue never empties, and becomes the base.

| change, each on top of the last | simulated p99, ms; use | drill's p99 per second, ms |
| --- | --- | --- |
| None | 46; 95% | 30 to 43 |
| The drain paces at an eighth of the rate | 36; 93% | |
| Windows down to 512 bytes, by pacing | 29; 92% | 26 to 31, and later up to 57 |

With both, the simulated queue was 7 ms until the base rose to 5 ms, because one short drain does not bring its mean down. In the drill the windows stayed at 10 to 13 KiB although the median delay was twice the tolerated one.
A window shrinks only if every reply of 100 ms is late, and a tenth of them were timely. The goals are 6.3 and 5.6 ms, so neither change was kept. **The limit is the rule of the standing queue,** which is what makes
the windows immune to jitter ([client-window.md](client-window.md)).

## A tenant on throttled disks

The time from the start of an operation in `DiskScheduler` to its completion, beside 40 busy volumes:

| drill | operations | p50; p90; p99, ms |
| --- | --- | --- |
| `tenant/disk-reads` | Reads, mostly the tenant's | 0.6; 97; 104 |
| | Small writes | 0.5; 2.8; 53 |
| `tenant/disk-writes` | The tenant's writes | 3.5; 114; 204 |
| | Small writes | 35; 96; 181 |

The quiet p99 was 78 and 213 ms, so the wait is after the scheduler. The drill's disk is a cgroup's throttle, which appears to grant its allowance per 100 ms: it is as fast as memory, and then stops. The scheduler sees no queue until that
stop, and a quiet write needs two disks. **The limit is that period.** Only a scheduler that learns the rate and paces below it would avoid the stops. Cloud disks with provisioned rates may behave alike, and physical ones do not. It was not built.
