# The read path, and deep queues through vhost-user-blk

## Problem

Reads at depth 128 reached 71,400 per second on a disk that serves 124,000 to 175,000, and 1 MiB reads after random writes 916 MiB/s. At depth 128,
vhost-user-blk was slower than NBD, although it saves the gateway half of its CPU time.

## Where the time went

The primary's one event loop limits every read job. These are shares of the three servers' `perf` samples, on a loaded machine.

| job | submitting disk reads, in the kernel | sending | checksums | own code | `malloc` and copies |
| --- | --- | --- | --- | --- | --- |
| 4 KiB at depth 128 | 30% | 18% | 4% | 23% | 7% |
| 1 MiB after random writes, 92 device reads per MiB | 31% and more | 25% | 8% | 13% | 6% |

The load generator was the first suspect for vhost-user-blk, and a wrong guess: it was busy for 35% of the time. A trace of each `io_uring_enter` in the
three processes showed that all 128 requests travelled as one group. In one cycle of 1.7 ms:

| process | works from | to, in ms |
| --- | --- | --- |
| The guest publishes 128 requests | -0.1 | 0.36 |
| The gateway takes and sends them | 0.05 | 0.46 |
| The primary submits 128 disk reads, and only then handles the first completion | 0.2 | 1.45 |
| The gateway copies the data to the guest | 1.27 | 1.88 |

So the rate was the inverse of the *sum* of the stages' costs, instead of the largest. Nothing in the path divided a group. Over NBD, fio does so by
accident, because it sends each request with its own system call.

## Method

One build had a temporary switch for each variant, in a shared memory page. The variants of a job ran in random order for 0.5 s each, in six or eight
rounds on one cluster, on an idle machine with 32 AMD EPYC cores and one virtual disk. The figures are geometric means of the ratio within a round, with
their standard error. NBD got its load from fio, and vhost-user-blk from `buddy bench`, which verifies each read.

## Submitting disk reads from another thread

Rates relative to the unchanged code, and the servers' CPU time per request in us.

| variant | 4 KiB, NBD | 4 KiB, vhost-user-blk | fragmented 1 MiB |
| --- | --- | --- | --- |
| Unchanged | 75,700/s; 13.8 | 71,100/s; 12.2 | 906 MiB/s; 1,050 |
| `IOSQE_ASYNC`, on a loaded machine | 0.92 (0.04); 20.0 | 1.10 (0.04); 20.5 | 1.00 (0.04); 2,600 |
| A second ring with the kernel's polling thread | 1.10 (0.04); 26.1 | 1.02 (0.03); 24.2 | 1.13 (0.04); 1,640 |
| A second ring with a thread that sleeps | 1.11 (0.03); 18.8 | 1.01 (0.02); 15.7 | 1.15 (0.03); 1,220 |
| **The same, and replies after every 16 completions** | 1.12 (0.02); 18.9 | 1.12 (0.02); 15.9 | 1.23 (0.04); 1,190 |
| No thread, and a submission after every 32 completions | 0.96 (0.05); 15.1 | 1.04 (0.01); 12.0 | 1.06 (0.07); 1,060 |
| No thread, and at most 32 new reads per iteration, on a loaded machine | 1.16 (0.08); 10.4 | 1.09 (0.05); 11.8 | 0.99 (0.03); 1,100 |
| The same with 8 | 0.83 (0.03); 17.1 | 0.73 (0.05); 19.6 | 0.97 (0.02); 1,140 |

The thread costs 15 to 35% more CPU time per read, because every completion wakes two threads. So a loop uses it only above 50,000 device reads per
second, where it has little time left itself. The number of reads in flight would be the wrong signal: a slow disk has many, and its loop is idle.
Passing on only the excess of a large batch was slower on the loaded machine, probably because both threads then contend for the device queue's lock.

## What each change gains by itself

Each row removes one change from the whole, or changes its constant. The whole had 16 completions per iteration and woke the thread after 8 reads.

| variant | reads/s, vhost-user-blk | writes/s, vhost-user-blk | reads/s, NBD | fragmented 1 MiB |
| --- | --- | --- | --- | --- |
| All changes | 95,200 | 48,600 | 81,800 | 853 MiB/s |
| None | 0.71 (0.02) | 0.84 (0.04) | 0.85 (0.03) | 0.86 (0.10) |
| No read thread | 0.84 (0.03) | | 0.92 (0.07) | 0.87 (0.07) |
| The gateway takes 128 requests of a guest before it sends, instead of 16 | 0.98 (0.02) | 0.85 (0.03) | | |
| It takes 32; 8 | 1.01 (0.03) | 0.94 (0.03); 0.96 (0.04) | | |
| `operator new` without the thread's cache | 0.99 (0.03) | 0.92 (0.04) | | |
| A binary search in every index page | 0.97 (0.03) | | | |
| 32 completions per iteration. Taken, for 9% less CPU time | 0.97 (0.03) | | 1.04 (0.09) | 1.01 (0.06) |
| The thread is woken after 16 reads. Taken, for 5% less CPU time | 1.02 (0.03) | | | |
| The load generator notifies the gateway of each request. Not taken | 1.00 (0.02) | 1.04 (0.05) | | |

On tmpfs, the whole is 1.72 times as fast for reads through vhost-user-blk, and 1.30 times for writes. Over NBD it changes nothing there, nor at depths 1
and 32 on the disk.

The first version (`916f4879`) also used the thread on tmpfs, where io_uring passes every read to a worker anyway. That gave one vhost-user-blk guest 12%, but
cost the measure `scaling` 5 to 24% with 6 or 12 loops: 608,000 and 621,000 reads/s on six servers, against 738,000 and 804,000. So the thread now serves only
files that support `RWF_NOWAIT`. Many loops on real disks could not be measured, because the machine has one disk.

These gave no gain beyond the noise of 0.07, for 1 MiB reads through either front end: large sends in kernel workers (0.79 over NBD), 2 MiB of channel
backlog, and two completions per iteration.

## Zeroing with QEMU

`qemu-io` needs 8.4 s to zero 500 GB, and libnbd 0.36 s. A trace of QEMU 7.2 shows that it cuts each zeroing into requests of 32 MiB, and awaits each before
the next. It sends a trim of 1 GiB whole. So the time is that of 14,903 durable writes at depth 1, and nothing that the gateway advertises raises that size.
Answering the zeroing of an empty range like a read would take about a third of the time. It was not built, because it adds a second way to acknowledge
a modification, for one client's one-time operation.
