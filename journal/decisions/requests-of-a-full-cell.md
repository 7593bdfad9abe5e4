# The cost and the latency of a request in a full cell

## Problem

In one full-size cell on one machine, the servers spent 270 us on a request, and the write p99 without a fault was 18 to 25 ms. The goals were 5 ms, and 30% less
processor time for the whole run. **Neither is met.** The p99 is mostly the load generator's wait for a core, and a request's cost is mostly that of its wake-ups.

## Method

Unless noted, figures come from a third of the cell: 84 servers, 6,250 volumes and 22,200 requests/s in tmpfs, on 12 cores of a busy 32-core virtual machine (AMD EPYC, Linux 7.3, no
hardware counters). The drill's sessions had a niceness of -10, which reproduced the quiet machine's p99. Whole runs there differ by 15% in processor time, so variants were paired within a run:

- **By server.** Each variant ran on a share of the servers, and a regression on each server's bytes gave its ratio, with a standard error of 1 to 1.5% per run.
- **By time.** All processes switched variants every 370 ms, for 26 to 50 s. This shows latency too.

## Where the time goes

Two pairs of single, consecutive runs. Other tests disturbed the second pair more, so compare only within a pair. "After" has the three changes below. The first pair's also has
[transfers for tmpfs in the event loop](store-in-memory.md), which are most of its gain in processor time, and **which the product does not have**. Temporary traces at both ends give the phases of a write.

| ms: typical; 90%; 99%; mean in the slowest 1% | before | after, with those transfers | before | after |
| --- | --- | --- | --- | --- |
| Limit: a request's processor time from the next table, if nothing waited or overlapped | 0.37 | 0.33 | 0.36 | 0.33 |
| From the intended send time: typical; 99% | 2.0; 18.4 | 0.67; 8.7 | 4.9; 24.6 | 3.6; 21.5 |
| The load generator sends late: typical; 99% | 0.21; 6.4 | 0.06; 3.3 | 0.67; 8.7 | 0.51; 8.7 |
| From the send to the reply's handler | 1.4; 6.2; 13.8; 17.8 | 0.52; 1.9; 6.1; 8.7 | 3.4; 9.9; 19.5; 23.5 | 2.3; 7.2; 15.1; 19.1 |
| Until the primary's handler runs | 0.17; 0.8; 2.9; 1.5 | 0.09; 0.5; 3.2; 3.5 | 0.40; 1.9; 5.5; 2.9 | 0.35; 2.6; 7.9; 7.0 |
| In the primary, with both stores and the buddy | 0.46; 1.4; 4.2; 2.0 | 0.26; 0.6; 2.3; 1.6 | 0.87; 3.1; 7.5; 4.8 | 0.63; 2.5; 6.8; 5.0 |
| From its reply until the client's handler runs | 0.37; 4.4; 11.5; **14.4** | 0.08; 0.7; 3.2; 3.6 | 1.3; 6.4; 14.4; **15.8** | 0.48; 3.2; 8.3; 7.1 |

| per request, of which 75% are writes | before | after, with those transfers | before | after |
| --- | --- | --- | --- | --- |
| Servers computing, us: loops; io_uring's workers | 264; 52 | 251; 11 | 256; 55 | 236; 47 |
| Load generator with the client library, us | 52 | 66 | 45 | 47 |
| Runnable without a core, us: servers; load generator | 432; 134 | 109; 56 | 1,013; 193 | 702; 179 |
| Context switches: servers' loops; workers; load generator | 3.8; 2.3; 0.6 | 2.9; 0.06; 1.0 | 3.6; 2.3; 0.3 | 4.1; 2.4; 0.5 |
| System calls of all processes: `io_uring_enter`; `sendmsg`; `statx`; `setsockopt` | 7.1; 0; 1.4; 0.9 | 7.1; 4.1; 1.5; 0.9 | 5.6; 0; 1.3; 0.9 | 8.0; 3.6; 1.3; 0.9 |
| TCP segments with data; without | 3.8; 0.7 | 3.9; 0.65 | 3.6; 0.7 | 3.7; 0.7 |
| Idle share of the cores | 26% | 26% | 17% | 24% |

Before the changes, user code had 131 us of the servers' samples, and the loops' kernel time 145: sends 64, of which waking the receiver 18 and the drill's forwarding about 20; waking workers 17; receives 13;
context switches 13; `statx` 6. Only 0.15 wake-ups per request came from a loop's timer. Of the segments with data, 1.9 carry requests and replies, 0.5 are the pings that confirm reads, 1.4 appends and their replies, and 0.1
the controllers' messages. An idle server takes 0.55% of a core, 71 wake-ups and 95 segments per second, which would be 7% of its cost under load.

The user code's profile is flat. Its largest entries are first accesses after a sleep: a recycled block (8 us), the stack, the clock. The same code takes 6 us per stored write under saturation.

**Why the slowest were slow.** They were spread over all servers, volumes and seconds. A scheduler trace showed that each of the load generator's six threads ran for 20% of the time and waited for a core for 57%, up to 14 ms at once.
A woken server waited 1.3 ms at the p99. With `sched_autogroup_enabled`, each server has a session and so a share of its own, whereas those six threads divide one. A reply also waited twice as long as a timer, which led to the first change.

## Changes

Two of the four runs for the rounds and the sends had the transfers in the loop.

| change | paired on tmpfs | paired on ext4, at 5,000 requests/s |
| --- | --- | --- |
| **Completion rounds.** A loop that finds more completions as it returns from the kernel collects them before it sends | p99 0.74, 0.80, 0.85 and 0.93 in four runs; p50 0.86 to 0.95; same processor time | No measurable change: the shared disk decides the latency |
| **Direct sends.** A small send is a `sendmsg` instead of two linked requests. It replaces the deferred completion of [lone writes](lone-writes.md) | On top of the rounds: p99 0.81, 0.91, 0.93 and 1.03; p50 0.88 to 0.93; processor time 0.97 to 1.02; 5 to 11% more context switches | Processor time 1.00 |
| **A server's heap in huge pages**, as the controller's | Servers' processor time 0.94 to 0.99 in eight runs, mean 0.97; 2 to 3 MiB more memory each | 0.96 |

The heap gains little where the system's setting for huge pages is `always`. It also never shrinks.

A thread that wakes another on its own core is preempted as it leaves the kernel, with completions that it collected before the wait. That is why the rounds help, and why they probably gain less where client and servers have separate machines.

A polling loop uses neither of the first two. With them, a lone read over NBD took 1.03 and 1.10 times as long, probably because its ping left before its disk read. The other paired jobs of one volume on ext4 gave 0.99 to 1.13 times the rate, with errors
of 2 to 4%: reads at depth 32 and 128, writes at depth 128, and 1 MiB reads and writes. At 600 writes/s, the p50 was 0.94 and the processor time 0.93.

**Not the product's gain:** the drill's router has no routing rules unless a scenario needs them, and skips two lookups per packet. `ip_rcv_finish` fell from 12.6 to 7.4 us per request in the servers' samples.

## Result

The three changes together, in three alternating runs on a quiet 32-core virtual machine, with the same router. The full cell ran on tmpfs for 15 s without a fault, and had no wrong read or lost write. One volume's jobs ran for 1 to 2 s over NBD on ext4.

| figure | before | after |
| --- | --- | --- |
| Cell: write p99, ms | 47.1; 34.8; 27.6 | 24.6; 19.5; 15.9 |
| Write p50, ms | 9.2; 7.2; 5.6 | 4.9; 4.4; 3.6 |
| The load generator's send delay, p99, ms | 13.3; 9.7; 7.2 | 9.7; 7.9; 6.4 |
| Busy cores: servers | 21.4; 19.6; 19.2 | 19.5; 18.6; 18.5 |
| All processes | 24.7; 22.3; 22.1 | 22.6; 21.7; 21.6 |
| Processor time of the whole run, with the setup and the jobs below, s | 773; 673; 658 | 699; 664; 656 |
| One volume: read at depth 1, ms | 0.175; 0.173; 0.169 | 0.181; 0.171; 0.155 |
| Write at depth 1, ms | 0.42; 0.44; 0.42 | 0.38; 0.40; 0.43 |
| 1,000 reads/s at depth 128 | 85; 83; 92 | 87; 85; 95 |
| 1,000 writes/s at depth 128 | 62; 64; 72 | 71; 70; 71 |
| 1 MiB reads, MiB/s | 1,628; 1,531; 2,197 | 1,633; 1,556; 1,652 |
| 1 MiB writes, MiB/s | 1,173; 1,037; 1,056 | 1,086; 1,092; 1,187 |

Only the cell's latency lies outside the earlier range. An earlier series, of the first two changes alone, was useless: the hypervisor took 4 to 13 cores, and the p99 was 119 to 623 ms before and 51 to 254 after.

## Not taken

Ratios are of the servers' processor time.

| variant | result |
| --- | --- |
| Link-time optimization | 0.98 and 1.03, for a link of over two minutes |
| A static libstdc++ and liburing | 0.98, 1.00, 1.01 |
| No position-independent executable; no address randomization | 0.98; 0.97. Both weaken a network daemon, and gain only where many servers share a machine |
| Code in huge pages, as a private copy | 1.09. The processes then share no cached code |
| The same from the page cache, with segments aligned to 2 MiB | 0.97 twice, but only if the file was written in pieces of that size |
| `glibc.malloc.hugetlb=1` instead of the reserved heap; only no trimming | 0.99; 0.99 |
| Prefetching the next recycled block; keeping the addresses outside the blocks | 1.01; 1.01. A wrong guess: that the link was the miss. It is the block itself |
| Timers in a B-tree | 1.02 |
| Renewing delayed acknowledgements 50 ms after a receive, so that a reply can carry them too | 0.4 and 2.4% fewer segments and half the `setsockopt` calls, but 1.02, and retransmission timeouts of 244 instead of 236 ms at the p99 |
| `TCP_QUICKACK` 0 before every send | 1.00, with the same segments |
| `SCHED_BATCH`; pinning a quarter of the servers to one core each | 0.97 with 11% more waiting; 1.00 |
| Scheduler slices of 0.3 or 20 ms for the client's threads, or 0.3 ms for all loops | p99 of 8.1, 8.6 and 8.1 ms, against 8.1 |
| No wake-up for the primary's own disk | Not built. A wait for two completions would also hide a new request |

Of the 0.7 bare acknowledgements, 0.3 come from the timer of 40 ms, and 0.07 answer heartbeats. About 0.2 follow a 4 KiB message at once, mostly, it seems, because it exceeds one segment together with the message before it.

## What stands in the way

| goal | obstacle | measurement |
| --- | --- | --- |
| 30% less processor time | A write wakes a server three times and the client twice, and each starts cold. The goal leaves the servers about 190 us per request | 42 pairs of a program that only forwards and stores took 225 us per write on the same cores, through io_uring's workers, and **133 us without any store**. It has no router, heartbeats, checksums, index or cleaner |
| | A cheaper request makes queues shorter, so fewer share a wake-up | The load generator's time per request rose by a quarter when its latency fell |
| A p99 of 5 ms | The wait for a core at about 70% use, above all the load generator's | With the transfers in the loop and six times its weight, as one session per thread would give it, the paired p99 was 5.7 instead of 8.1 ms. `cluster.prioritize_control` has a similar effect |
