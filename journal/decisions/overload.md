# Overload

The first part is the design that made a saturated network recover. [Fair shares](#fair-shares) replaced
its rules A, B and C, and [client-window.md](client-window.md) replaced the window of that second part.

## Problem

At 400,000 writes/s, requests waited 31 s with no fault, and 99,000 reconfigurations happened in 45 s
([full-scale-runs.md](full-scale-runs.md)). The question was how much of that is queueing under an open loop, and how much
the product adds.

That run's logs point at the network. Of the 9,292 `peer_unreachable` records before the cut, 6,110
involved 8 of the 86 server machines, both as observers and as targets. A machine's servers share one
user-space tunnel, and so one queue.

## Method

One machine, 12 AMD EPYC vCPUs, tmpfs. 60 servers in six racks. A base load runs on 1,200 volumes, and a
second load on 1,200 others from 3 s to 18 s. `tbf` limits what enters each rack to 80 Mbit/s, with
`mpu 1000` and a queue of 1.5 s. The base load takes 40% to 50% of the capacity. The peak is about 1.3 times
the capacity with the small profile, and twice with the mixed one.

| profile | requests/s: base, second load |
| --- | --- |
| small: 4 KiB | 3,000, 6,000 |
| mixed: 4 to 512 KiB | 500, 1,500 |

The rack limits were set by a script around the drill's modules, which is not in the repository. It removed
them at 39 s if requests were still waiting. `scenarios/overload.toml` is the small profile with limits on the
zone links, where the control plane's traffic queues too.

The reference for plain queueing is a build whose failure, lease, hold and channel timeouts are 18 s or more.

## What the product added

These first runs had a second load of 20 s. One run each, at `af76618`.

| bottleneck | product | without timeouts |
| --- | --- | --- |
| Processor: 120 servers on 2 cores, 43,000 requests/s | Steady goodput, 532 reconfigurations, longest stall 6.2 s. Write p99 was 5 ms again 4 s after the load | not run |
| Two racks at about 1.75 times their capacity, 1.5 s queues | 6,570 reconfigurations, stall 25 s | stall 26 s |
| The same with 100 ms queues | 3,710 reconfigurations, stall 35 s | stall 30 s |
| All racks, 1.5 s queues | **No recovery.** The links were still full 210 s after the second load, after 1.1 million partner requests and 1,000 commits | stall 21 s; recovered 6 s after the load |

So a stall of about the overload's length is queueing: a hot volume's backlog stays full. Processor overload
is stable, probably because batches grow with the queue. In these runs the leader never changed, and no
request reached its timeout.

A saturated network was metastable:

1. A round trip above 600 ms leaves no valid lease, so nothing is acknowledged.
2. Primaries refuse requests after 3 s, or at once if they have left their epoch. Channels that are silent for
   1.5 s are reopened.
3. Clients resend every outstanding write. They sent 40 to 60 MB/s against 9 MB/s of new writes, which keeps
   the queues full.
4. Whenever the queues shrink, links become reachable one by one. Volumes reconfigure, and each prepare
   carries a tail, which fills the queues again.

## Options

One run each. "Stuck" means that the backlog had not cleared when the limits were removed.

| option | small | mixed |
| --- | --- | --- |
| Resend one write at a time until a success | stuck, probably because each success or new epoch released the whole backlog | |
| A window of 1 after a 2 s stall, which grows with every success | stuck | |
| The same, growing only with successes within 200 ms | recovers; 4,662 reconfigurations | |
| Halve the window at each write slower than 300 ms | recovers; no reconfiguration | |
| A: halve it when the reply reports a heartbeat round trip above 400 ms | recovers; 2,215 and 3,109 | |
| A with 300 ms | recovers; 133 | |
| A and B: a window of 1 after the loss of a channel | recovers, also from a second load of 15,000/s | stuck; 105 |
| A, B and C: retry a refused write as a probe without data | | stuck; 17,614 |
| D alone: propose nothing while every link is late | | stuck; none |
| A, B and D | | recovers; 2,498; stall 33 s |
| A, B, C, and D at 70% of the links | | recovers; none; stall 21 s |
| **A, B, C and D** (chosen) | recovers; 1,112; stall 17 s | recovers; 562; stall 21 s |

Three better-looking rows were rejected on paper, because each harms a cluster that meets the bound today:

- **Latency as the signal.** A disk that needs 400 ms per write would get one write at a time instead of 128.
- **300 ms.** An echo includes up to 200 ms of waiting at the peer, so a link with a constant, tolerated delay
  would be throttled for ever. A link that stays above 400 ms is replaced anyway.
- **70% of the links.** A server with one good link could then stall although the bound's conditions hold.

`OverloadTest` guards a slow disk and a 250 ms round trip against such throttling.

The adaptive failure timeout was not built. The lease, not the timeout, stops the service, and D alone shows
that a cluster without any reconfiguration stays stuck.

In the simulator, 16 volumes submit 128 writes each through one shared queue of 512 KiB/s. Three seeds:

| rules | time, over the transfer time | reconfigurations |
| --- | --- | --- |
| all | 1.3 to 1.5 | 22 to 32 |
| without A | 2.0 to 2.5 | 21 to 107 |
| without B | unfinished at 5 | 0 |
| without C | 1.4 to 1.5 | 32 to 57 |
| without D | 1.4 to 1.7 | 51 to 86 |

## Result

`708129a` against the same with the four rules, alternating, three runs each. The stalls before the change end
only because the limits were removed.

| | before | after |
| --- | --- | --- |
| Small: every volume healthy, after the second load | not within 21 s | 2, 4, 4 s |
| Longest stall | 37 s | 16.5, 15.6, 17.5 s |
| Volumes of 2,400 that stalled over 5 s | 2,080, 2,088, 2,083 | 63, 64, 79 |
| Mixed: every volume healthy | not within 21 s | 11, 10, 10 s |
| Longest stall | 37 to 38 s | 25.6, 22.8, 24.0 s |
| Volumes that stalled over 5 s | 1,570, 1,645, 1,572 | 537, 439, 581 |
| Two racks, 100 ms queues, a second load of 9,000/s: every volume healthy | 15 s, not within 21 s, 18 s | 11, 12, 11 s |
| Longest stall | 28.6, 43.5, 31.6 s | 28.8, 31.3, 24.8 s |
| Leader's zone cut during the overload, one run: longest stall | stuck; 45 s | 19 s |
| Processor overload, one run, before at `af76618`: writes/s of the second load | 23,000 to 25,000 | 24,000 to 25,000 |
| `scenarios/overload.toml`: longest stall | unfinished after 110 s, one run | 15.2 s; 12.3 s with A and B only |

## Left

- The stall bound does not hold during an overload, and false failovers remain: 340 to 1,520 per run with long queues.
- Nothing was measured on separate machines, so it is not known whether the full-scale run would now pass.
- Short queues gain little, and keep about 2,000 to 2,500 reconfigurations. Loss probably makes those links
  silent instead of late.
- Reads are not limited. A load that saturates the servers' outbound links was not tried.

## `fast-writers` on a saturated disk

The scenario's load ran without its cut on ext4, while four fio jobs wrote 1.5 GiB/s to the same disk for 12 s.
All nine servers and etcd share that disk.

| | `708129a`, fio depth 32 | with the rules, fio depth 128 |
| --- | --- | --- |
| Longest stall | 12.2 s | 12.0 s |
| Reconfigurations; leader changes | 31; 1 | 51; 0 |
| Reports of a hung disk; of a failed disk | 12; 3 | 26; 0 |

No volume was stalled a second after fio had ended. In a separate run without Buddy, a 4 KiB `O_DSYNC`
write beside the depth-32 jobs took 234 ms on average and at most 413 ms. No healthy disk exists in this state, so no failover can help, and
nothing was changed. Single operations of the servers took over 1.5 s, and three over 10 s: see [saturated-shared-disk.md](../bugs/replication/saturated-shared-disk.md).

## Fair shares

One tenant still stalled every quiet volume. Unless stated, figures are from the simulator: three
servers, 24 quiet volumes, and a tenant with 16 requests of 256 KiB per volume. They are the quiet
volumes' p99 in ms, and the tenant's share of the capacity.

| case | 768 KiB window | with `DiskScheduler` | and `CongestionWindow` |
| --- | --- | --- | --- |
| Disks of 250 MiB/s, 40 readers | 74, 99% | 4.9, 99% | 3.0, 99% |
| Disks of 50 MiB/s, 40 readers | 11,800, 69%, 44 reconfigurations | 33, 95% | 11, 96% |
| Disks of 3,000 operations/s, 40 readers | 38,000, 66%, 44 reconfigurations | 20, 91% | 4.1, 96% |
| A link of 100 MiB/s, 1 writer | 18, 97% | | 1.7, 99% |
| The same, 40 writers | 12,700 | | 3.0, 98% |
| A link of 12 MiB/s, 40 writers | unfinished, 1,218 reconfigurations | | 15, 94% |

The store was replaced between the last two columns. In the first, the link also carried the traffic
between the servers.

A disk's queue is ours to reorder, and a network's is not. So there are two mechanisms.

### The disk

The limit on running operations compares their latency with that of operations that found the disk
unloaded. A minimum would be zero after one read of a hole. At the lowest limit every operation is
unloaded, so a disk that becomes slower corrects the reference by itself.

| wrong guess | what happened |
| --- | --- |
| An operation with nothing running is unloaded | A throttled device still owes the previous batch, so the reference grew with the limit: p99 10 ms. The second such operation gives 5 ms. |
| The second highest of eight samples is a safe reference | Checkpoints raise it. The median took 40 writers from 38 to 27 ms. |
| Shorter parts always help | Batches of 64 KiB make the store zero its segments: 39% of the bandwidth instead of 84%. Parts are at least 128 KiB. |
| A tight client window can keep the disk's queue short | A tolerance of 1 ms gave 3.1 ms on a fast disk, but 55% of a slow one. |

### The network

| design | result |
| --- | --- |
| Once per round trip, against the minimum of the last second, plus a quarter | 40 volumes never empty the queue, so it became the base: 119 ms on 12 MiB/s. With a filter over four samples, seconds. |
| The base rises only while the window is one block, or unused | 28 ms. With 40 volumes on a fast link it still crept to 12 ms in 2 s: each volume at the floor accepted the others' queue. |
| Each decrease withdraws half of that rise | No growth in 25 s. |
| No pacing | Acknowledgements wait behind the window's own burst: one writer used 36% of 50 MiB/s server links. With pacing and eight parts, 97%. |
| Two late round trips shrink the window | 1.6 to 2.2 times the quiet p99 on 400 MiB/s. On a real machine at a load average of 50, bulk transfers lost 85% to 92%. Now replies must be late for 50 ms. |
| A fixed tolerance | With 0 to 15 ms of jitter per link, a writer got 0.3 MiB/s of 10. The tolerance now follows the jitter, which is measured only with little in flight. |
| Jitter measured by every small window, quickly, or by a client's quiet volumes | The queue's own changes count as jitter, and raise the tolerance: 130 ms on a real cluster, and 3.9 and 7.5 times the quiet p99 beside one writer. These gave a new volume 87% to 100% of its rate under jitter, where the slow estimate gave 26% to 51%. |
| A read's confirmation counts as server time | Readers on saturated server links: 11 ms instead of 2.5, for 65% instead of 58%. |

A rate with a fractional window would shorten the queue of 40 volumes on a slow link below one block
each. It was rejected on paper: at 90% utilization, random arrivals queue about as much.

### Left

- The p99 is within twice the unloaded one only for one volume on a link, and for reads on some disks. On a
  throttled disk a quiet write waits for a part of 128 KiB on each member, and for the store's own I/O.
- Busy volumes' shares of a link differ by up to a factor of four.
- Reads on saturated server links leave 40% unused. A confirmation waits behind replies at both
  members, and then releases a burst. Pacing the replies in the server was not tried.

## Other seeds, and a real machine

The first tests ran one seed. When a change shifted the random stream they failed, and for a while they used
another seed. Twelve seeds then showed two defects.

| defect | cause | fix |
| --- | --- | --- |
| A jittery path left one block in flight, for a third of the seeds, and broke the stall bound | The estimate of the jitter can be too low | A client's only busy volume keeps 2 MiB/s or 64 KiB. "Only" by bytes in flight was wrong: 40 volumes took turns, and the p99 was 230 ms |
| 4 of 12 seeds reconfigured when 40 writers started | Their initial windows queued 177 ms | 16 KiB instead of 32: 131 ms, and none |

The tests now run seeds 1 to 3. The limit for 40 readers of slow disks rose from 3 to 8 times, because seed 1 has
6.8; its cause was not found. Of seeds 1 to 12, only seed 5 fails, in `JitterDoesNotCollapseWindow`.

On an idle 32-core machine, three alternating runs of `benchmarks/run fairness neighbors --seconds 2 --size-gib 1`
compared `939eee5` with `6621196`. They give the light volume's p99 over NBD in ms, and the heavy load in MiB/s.

| heavy load | 768 KiB window | adaptive window |
| --- | --- | --- |
| 1 MiB reads | 2.4, 958 | 6.4, 1,296 |
| 1 MiB writes | 3.8, 518 | 9.0, 574 |
| 4 KiB random writes | 3.2, 290 | 4.2, 200 |
| Databases, bulk writers and a backup | 7.7, 1,170 | 10.6, 1,150 |

That was a regression. Probably the processors' queues empty so often that the window reached 8 MiB. Above
768 KiB it now also needs a low mean latency.
With that, a second series gave 4.8, 4.2, 3.9 and 10.0 ms against 3.1, 4.5, 3.7 and 7.4, at about the old rates.
So a bulk transfer beside a light volume still loses about 40% on the test machine, where the servers share one disk
and their loops serve in arrival order. Priorities inside the loops and channels were not tried.

## Figures at `346ea67e`

The manual gave these until 0.4.0. They precede the intent records of 0.3.0. The goals for quiet volumes were no stall over 250 ms, no
reconfiguration, and a p99 within twice the unloaded one or 5 ms more, while the tenant uses 90% of the capacity.

### Separate machines

Nine servers ran on three 4-vCPU virtual machines, and the clients on two more whose links were capped at
400 Mbit/s. 300 quiet volumes sent 600 requests/s, beside a tenant with 16 writes of 256 KiB per volume. The ranges
cover three runs of [`benchmarks/reference`](../../docs/reference-run.md) with `--event tenant --volumes 300 --rate 600
--periods 15 20 15`. None had a reconfiguration.

| tenant's volumes | unloaded p99, ms | p99, ms | longest stall, ms | use of the links |
| --- | --- | --- | --- | --- |
| 1 | 8-11 | **21-51** | 39-61 | 92% |
| 40 | 9-10 | **41-45** | 51-86 | 100% |

### Simulated

In `simulator_test --gtest_filter='*FairnessTest*'`, 24 quiet volumes run beside a tenant that keeps its queues
full. The table has the worst of three seeds, and misses are bold. No case has a reconfiguration.

| bottleneck | tenant | unloaded p99, ms | p99, ms | longest stall, ms | use |
| --- | --- | --- | --- | --- | --- |
| A link of 50 MiB/s | 1 reader or writer | 1.0 | 4.1 | 8 | 98% |
| A link of 250 MiB/s | 40 readers or writers | 0.9 | 5.4 | 15 | 98% |
| A link of 12 MiB/s | 40 readers or writers | 1.3 | **47** | 211 | 95% |
| A link of 100 MiB/s | 40 readers of 4 KiB | 1.0 | **375** | **496** | 98% |
| Server links of 50 MiB/s | 40 writers | 1.1 | **6.3** | 32 | 94% |
| The same | 40 readers | 1.1 | **20** | 51 | **64%** |
| Disks of 50 MiB/s | 1 reader | 5.3 | 10 | 38 | 95% |
| The same | 40 readers | 4.8 | **11** | 37 | 96% |
| The same | 1 writer | 5.2 | **13** | 41 | **87%** |
| The same | 40 writers | 5.1 | **32** | 67 | **86%** |
| Disks of 3,000 operations/s | 1 or 40 readers | 1.4 | 3.9 | 38 | 96% |

### One machine

The [drills](../../docs/drills.md) in `scenarios/tenant/` have 600 quiet volumes on 30 servers. In single runs on an 8-vCPU
virtual machine, their longest stall was 0.10 s with saturated links, 0.18 s with throttled reads, **0.44 s** with
throttled writes, and 1.3 s at the cut of a zone whose load the other two cannot carry.

Where the processors are the limit, the scheduling gains nothing. These are medians of three alternating runs
of `benchmarks/run fairness neighbors --seconds 2 --size-gib 1`, on a 32-core virtual machine whose host was busy in
half of the runs.

| heavy load | light volume's p99 over NBD in 0.2.0, ms | at `346ea67e`, ms | heavy MiB/s in 0.2.0 | at `346ea67e` |
| --- | --- | --- | --- | --- |
| 1 MiB reads | 5.5 | 5.7 | 1,079 | 924 |
| 1 MiB writes | 4.6 | 6.3 | 434 | 429 |
| 4 KiB random writes | 4.1 | 5.2 | 223 | 188 |
| Databases, bulk writers and a backup | 7.4 | 11.7 | 966 | 1,075 |

### The simulated cases at 0.4.0

The same tests and seeds, run again at `12ab10e4`, gave the table that the manual now has. The cases on links changed little, except
that the p99 beside 40 readers of 4 KiB rose from 375 to 443 ms. On disks of 50 MiB/s, the p99 beside one writer rose from 13 to 27 ms,
and that beside 40 writers fell from 32 to 16 ms. The writers' use fell from 87% and 86% to 83% and 82%, and that of the disks with
3,000 operations/s from 96% to 91%. These changes were not bisected. The cases on real machines were not run again.
