# Data path: roofline and tuning

Figures come from an idle machine with 32 AMD EPYC cores and one virtual disk.
[measurements-0.1.0.md](measurements-0.1.0.md#performance) has the disk's limits, and [baseline.md](baseline.md) the
alternating comparison. Each experiment of the first three sections is a single run of 2-6 s; repeats
differ by about 10%.

## Roofline

| request | unavoidable work | limit | baseline |
| --- | --- | --- | --- |
| 4 KiB write, depth 1 | One durable 12 KiB write per copy, on one shared disk; 4 messages, 6 with NBD | 0.14 ms if the two overlap, else 0.28 ms | 0.27 ms native, 0.34 ms NBD |
| 4 KiB write, depth 128 | 2 x 4 KiB x 1.28 with cleaning | 240,000/s by bandwidth | 62,000/s |
| 1 MiB write | 2 MiB to the disk | 736 MiB/s new, 1,205 MiB/s overwritten | 619 and 756 MiB/s |
| 1 MiB read | 1 MiB from the disk; 1 copy in the primary, 4 in the gateway | 2,749 MiB/s | 1,198 MiB/s |

The baseline already met most small-I/O goals. In `perf`, socket copies and `memmove` are 39% of the
daemons' samples for large writes, and 42% for large reads. The small-write profile is flat: our
largest function, `Delta::put_block`, has 4%. The worst gap was the light volume's p99 of 12 ms.

## Polling and batching

| variant | write p50, depth 1 | read p50 | writes/s, depth 128 | decision |
| --- | --- | --- | --- | --- |
| baseline | 0.35 ms | 0.16 ms | 59,800 | |
| no polling | 0.59 ms | 0.28 ms | 68,700 | Polling stays. Depth 128 is within the spread of 6 s runs with polling (59,800-67,600) |
| one batch in flight instead of two | 0.36 ms | 0.15 ms | 67,600 | No clear gain; dropped |

## Bulk I/O and fairness

`benchmarks/run fairness`. Each row adds to the row it names. The p99 is the light volume's, native
and NBD, in ms.

| | variant | read MiB/s | p99 | write MiB/s | p99 |
| --- | --- | --- | --- | --- | --- |
| A | baseline | 1,073 | 9.2, 15.5 | 657 | 12.8, 14.5 |
| B | A + 1 MiB Unix send buffer | 1,318 | 22.5, 12.8 | 684 | 13.3, 12.7 |
| C | B + CUBIC instead of the host's BBR | 1,553 | 53.3, 32.9 | 761 | 11.3, 10.6 |
| D | C + receive buffers of 128 KiB | 1,782 | 51.2, 27.9 | 750 | 11.3, 10.6 |
| E | C + 4 MiB in flight | 1,411 | 13.8, 10.9 | 759 | 9.2, 9.9 |
| F | C + 2 MiB in flight | 1,320 | 7.7, 7.4 | 651 | 6.4, 6.9 |
| G | C + 1 MiB in flight | 1,180 | 3.2, 3.4 | 469 | 4.9, 5.2 |
| H | C + retained heap | 1,388 | 10.2, 13.3 | 844 | 9.2, 9.2 |
| I | F + retained heap | 1,361 | 4.9, 5.0 | 771 | 6.1, 5.7 |

The light volume waits for the heavy volume's window, wherever it queues: 8 MiB at 1,073 MiB/s is
7.5 ms. Faster reads made it worse (C, D), probably because the queue moves into the disk's scheduler,
which prefers reads. Priorities would be needed in the gateway, two TCP connections, two logs and the
disk, so the window shrinks instead. No fixed window gives both rate and latency, so the primary
tells the client when its disk is shared, and only then is the window 1 MiB.

B, the retained heap (`mallopt`) and the conditional window shipped together. C did not, because
congestion control is the host's setting. D did not, because it enlarges every process.

Together the three cost small writes at depth 128 about 7%, and raised their p99 from 5.0 to 6.5 ms.

## Large buffers: what each change gains

One build of `91914b1` plus the read in pieces, with a temporary switch for each change. Each row
changes one switch. A 1 GiB volume, fio at depth 16 for 2 s, three alternating runs. CPU is the median
time per MiB in the gateway and the primary, in us.

| variant | overwrite, MiB/s | CPU | read, MiB/s | CPU |
| --- | --- | --- | --- | --- |
| everything on | 1,112, 952, 1,049 | 696, 853 | 1,921, 1,459, 1,320 | 508, 654 |
| without the huge-page pool (`f34d1c5`) | 769, 682, 748 | 722, 1,055 | 1,244, 1,069, 1,501 | 576, 801 |
| without the direct receive (`88a2d28`) | 957, 917, 870 | 768, 984 | 1,388, 1,340, 1,410 | 615, 635 |
| with the host's BBR instead of Reno (`3c44e04`) | 908, 807, 816 | 880, 1,202 | 1,226, 1,184, 1,457 | 557, 771 |
| without the read in pieces (`read_pieces`) | 1,029, 944, 1,020 | 698, 911 | 1,326, 1,446, 1,380 | 596, 693 |
| large sends in kernel workers (`IOSQE_ASYNC`) | 1,056, 983, 1,017 | 839, 1,089 | 1,358, 1,293, 1,465 | 742, 713 |
| 2 MiB of socket and channel backlog | 1,006, 899, 1,008 | 661, 873 | 1,463, 1,673, 1,469 | 488, 576 |
| 8 log writes and 4 MiB pending instead of 4 and 2 | 1,037, 920, 1,053 | 679, 909 | 1,676, 1,353, 1,549 | 586, 625 |

- By itself the pool gains 40% on writes, Reno 29% and the direct receive 14%. The pool's row uses plain
  glibc allocation, without the `mallopt` settings that the pool replaced.
- The read rates overlap. The last row does not touch reads, so it shows their noise. The read in pieces
  removes one of the gateway's copies. Its 15% of gateway CPU is at the edge of that noise.
- The last three variants gain no write rate and were dropped. The larger backlog would also delay
  heartbeats.
- The pool removed the `mallopt` settings, which were the suspect for the regression at depth 128. It no
  longer reproduces. Three alternating series gave medians of 62,100, 53,500 and 59,300 writes/s against
  the baseline's 54,300, 47,800 and 60,700. The cause was never isolated.

What remains, by `perf` on a loaded machine, as shares of each process's samples:

| process | socket copies | XXH3's inner loop | zeroing of socket pages |
| --- | --- | --- | --- |
| primary, writes | 22% | 5% | 4% |
| gateway, writes | 25% | 6% | 5% |
| primary, reads | 22% | 12% | 6% |
| gateway, reads | 23% | under 2% | 7% |

Most of the rest is the kernel's TCP and wake-up code. A wrong guess: that XXH3 lacked vector
instructions. It already dispatches to them. Not tried: zero-copy sends, which loopback would copy
anyway; reusing a received frame's checksum when forwarding it; several gateway loops. For reads over NBD none
could reach the goal, because fio itself stops at 1,862 MiB/s.

## Depth 1

The same build and method. Write p50 over NBD, in ms.

| variant | runs | decision |
| --- | --- | --- |
| as shipped | 0.399, 0.428, 0.412 | |
| polling up to a mean wait of 500 us and 16 KiB | 0.420, 0.403, 0.416 | No gain |
| `pause` instead of `sched_yield` while polling | 0.403, 0.428, 0.424 | No gain |
| the forward to the buddy before the own disk write (`d41e817`) | 0.528, 0.440, 0.449 | Reverted in `80b8d22` |
| no flush, only to see its share | 0.281, 0.305, 0.243 | Not durable |

`d41e817` guessed that an earlier start of the buddy would shorten the write. It costs 9%, probably because
the copies share one disk and their flushes then wait for each other. It was not measured with a disk per
server, where it may still gain. The flushes are 0.13 ms of the 0.41.

## The window on a shared disk

The light volume's NBD p99 beside 1 MiB writes, in ms, and the heavy volume's median rate. Each pair of
rows alternated.

| window | length of a run | p99 | MiB/s |
| --- | --- | --- | --- |
| 1 MiB | 3 s | 10.0, 5.1, 4.9 | 525 |
| 512 KiB | 3 s | 8.8, 4.0, 3.8 | 339 |
| 1 MiB | 8 s | 4.4, 4.6, 5.7 | 598 |
| 768 KiB | 8 s | 4.0, 4.5, 4.9 | 464 |

The host was overloaded during the first round of 3 s. With the native client the 8 s runs gave 4.6, 3.8
and 4.9 against 3.3, 3.8 and 4.0. 768 KiB shipped: it gains about half a millisecond for 22% of the heavy
volume's rate, and is the smallest window that still admits 128 requests of 4 KiB.

## Large writes on a large volume

The 1 MiB overwrite fell from 850-1,100 MiB/s on 2 GiB to 251 MiB/s on 20 GiB (213 with the native
client). The cause is the virtual disk, which is 2-3 times slower on some ranges of a large file. The
store was not changed. The runs below used 8 cores of a loaded machine, where end-to-end tests also made
small writes to the disk. Their volumes had at most 19 GiB, for lack of disk space.

The rate does not follow the size. Overwrites of 8-16 s gave 466 MiB/s on 14 GiB, 786 on 18 GiB and 507
on 19 GiB.

A temporary trace recorded each device operation and each refusal of `Scheduler::admit_write`. In the
prefill of 19 GiB, the rate fell for 18 s, from 15 GiB on:

| | before | during |
| --- | --- | --- |
| rate, MiB/s | 723-961 | 153-276 |
| the store's writes, p50, ms | 1.5-2.1 | 7.7-10.2 |
| mean write, and flush, in `/sys/block/vda/stat`, ms | 0.27-0.46, 0.13-0.18 | 1.4-2.4, 0.43-0.85 |
| the disk's busy time | 91-95% | 97-99% |

It excludes the suspects in the store:

| suspect | in the traced runs on 18 and 19 GiB |
| --- | --- |
| The checkpoint's pacing | No refusal. Writes waited for the 2 MiB of pending log writes, and under 0.03 s for ready segments |
| Deallocation in runs of 8 MiB (`adb792d`) | No deallocation |
| The cleaner | Moved no byte |
| Index page reads | Under 1.5% of the bytes written, and about 65 reads a second both before and during the slow period |
| `fallocate` | Under 2% of the slow period |

Alternating writes of 2 GiB, in MiB/s. Each column ran from top to bottom:

| target | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| the next 2 GiB of a prefilled 16 GiB volume | 1,117 | 433 | 306 | 1,232 | 1,308 | 1,210 |
| a 2 GiB volume in a second cluster | 1,184 | 754 | 1,148 | 1,240 | 1,040 | 1,103 |
| fio for 0.5 s on a 512 MiB file, one copy | 1,564 | 2,599 | 1,586 | 1,602 | 2,215 | 2,251 |

fio reproduces it without Buddy. After `fallocate -l 38G FILE`, three passes ran this for N from 0 to 18:

```sh
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 fio --name=disk --filename=FILE --ioengine=io_uring --direct=1 \
  --sync=dsync --rw=write --bs=1M --iodepth=2 --numjobs=2 --offset=${N}G --offset_increment=19G \
  --size=1G --group_reporting
```

| step | MiB/s |
| --- | --- |
| 43 of the 57 steps | 1,053-2,566 |
| the other 14 | 439-845 |
| a small file, right after each slow step | 865-1,556, and once 269 |
| the slow step again, right after that | 932-1,965 |

A range that was just written is fast again, and the slow ranges differ between passes. That suggests a
cache in the host, which a 2 GiB volume stays within; the guest cannot confirm it.

Wrong guesses:

- **The disk is not the cause,** because fio wrote 40 GiB of new space at 1,454 MiB/s. The mean of a whole
  pass hides the slow ranges, and an overwrite of 8 s can lie entirely in one.
- **Some function's cost grows with the size.** On 12 GiB the primary used the same 1.0 ms of CPU per MiB
  as on 1 GiB, with the same profile.
- **The log's writes are slow because they are not aligned to 1 MiB.** fio's writes of 508 KiB and of
  1 MiB slow down alike.
