# Regaining the speed of 0.1.0

## Problem

On an idle machine with 32 AMD EPYC cores and one virtual disk, three alternating runs of `benchmarks/run nbd` showed that the safety fixes had
slowed most jobs. Only skewed writes and fragmented reads had improved.

| job | 0.1.0 | before these changes |
| --- | --- | --- |
| Filling a volume, MiB/s | 957, 835, 743 | 623, 609, 541 |
| 1 MiB overwrites, MiB/s | 917, 1,014, 836 | 760, 731, 641 |
| 4 KiB write at depth 1, p50, ms | 0.35, 0.41, 0.39 | 0.62, 0.59, 1.55 |
| 4 KiB writes/s at depth 128 | 66,800, 69,200, 61,100 | 43,400, 50,600, 28,400 |
| 4 KiB reads/s at depth 128 | 70,400, 70,200, 68,900 | 63,900, 64,600, 55,400 |
| The servers' CPU time for each of those, us | 14 | 21 to 24 |
| Mixed sizes at depth 32, MiB/s | 346, 401, 365 | 250, 264, 149 |

The host was busy during the third run. [Intent records](end-marker.md) explain only a part.

## What each change gains by itself

One build had a temporary switch for each change, in a shared memory page, so that jobs of 0.5 to 2.5 s alternated on one cluster. These are medians of
six to nine samples on that machine. Differences under 10% are noise, and under 25% at depth 128.

| change | job | without | with |
| --- | --- | --- | --- |
| Shorter shards in a small store | 1 MiB overwrites, MiB/s | 800 | 870 |
| | The servers' CPU time per MiB, us | 1,840 | 1,600 |
| | The same while filling a volume | 2,160 | 1,790 |
| One read across replaced blocks | 1 MiB reads after random writes, MiB/s | 830 | 1,010 |
| Defragmentation in steps | Mixed sizes at depth 1, requests/s | 1,440 | 1,560 |
| | At depth 32, MiB/s | 306 | 334 |
| | The servers' CPU time per request at depth 32, us | 148 | 110 |
| One `statx` for a batch and its record | The servers' CPU time per paced write, us | 409 | 382 |
| Recycled buffers and frames | Reads/s at depth 128 | 66,500 | 66,700 |

The remaining figures are shares of `perf` samples on tmpfs at depth 128, on a loaded machine with Intel Xeon cores.

| change | process | functions | without | with |
| --- | --- | --- | --- | --- |
| Recycled buffers and frames | Primary, reads | The C library and the recycler | 20% | 11% |
| `vzeroupper` after a checksum | Primary, writes | libxxhash, and the stalls in its callers | 13% | 5% |
| A compact array for conflicts | Gateway, writes | `admit_request` | 6.4% | 2.1% |

- **Shards.** A small store checkpoints after 1/16 of its data, and had shards of 1 GiB. So sequential writes rewrote 16 index records per block.
  Extent records would shrink only the deltas, whose insertions were under 1% of the samples, because every block keeps its own checksum.
- **Replaced blocks.** A read that spans a replaced block also reads its sector, which may be the bad one that a repair has abandoned. So a store stops
  spanning gaps once it has found an unreadable block. A range that was overwritten completely gains nothing.
- **Checksums.** The profile showed 2% each in three functions that do little but call the checksum. All samples were on their first SSE instruction.
  Debian's libxxhash 0.8.1 returns from its AVX-512 code without `vzeroupper`.

## Polling

Each loop used to infer a chain of dependent requests from its own waits: under 500 us, on a stream to which it had just sent, and with few bytes.
That failed in three ways.

- A write with its record took about 500 us, so the gateway often slept. Its CPU time per write was 100 to 200 us instead of 400.
- A buddy polled for the confirmations of reads at any depth and size. That was most of the rise from 14 to 22 us per read.
- Mixed sizes at depth 1 exceeded the limit on bytes.

| variant | result |
| --- | --- |
| A limit of 800 us (`011c9322`) | Write p50 0.49 instead of 0.50 ms, and 28 instead of 22 us per read at depth 128. Replaced |
| Five times the limit on bytes | Mixed sizes at depth 1: 1,780 instead of 1,460 requests/s. It would poll for more deep queues too |
| **The client detects the chain, and marks its requests** | Chosen. Only it knows the depth, and whether a request has waited for a reply |

The first version of that stopped at depth 8. A wrong guess: that deeper queues gain nothing. Without polling, 32 requests travel as one group, and each stage
waits for the previous one. Polling forwards the first request before the last has arrived. These are medians of six samples.

| job | not polling | polling | CPU time per request, us |
| --- | --- | --- | --- |
| Writes/s at depth 8 | 6,700 | 9,200 | 134; 286 |
| Reads/s at depth 32 | 25,000 | 48,600 | 41; 60 |
| Writes/s at depth 32 | 17,500 | 24,300 | 61; 119 |
| Mixed sizes at depth 32, MiB/s | 356 | 400 | 150; 224 |
| Reads/s at depth 128 | 66,900 | 71,600 | 28; 41 |
| Writes/s at depth 128 | 49,300 | 56,400 | 40; 52 |

So chains have a depth of up to 64. Beyond it, the gain is within the noise, and costs 30 to 50% more CPU time.

## Not taken

| variant | result |
| --- | --- |
| One batch in flight while it has 8 mutations (`a6b35f24`) | Writes/s at depth 128 on an aged volume: 39,000 against 42,000. Mixed sizes 318 against 224 MiB/s, with samples from 58 to 360 |
| The same for 8 data blocks | 51,000 against 49,000 writes/s, with 12% less CPU time in the servers. Mixed sizes 343 against 356 MiB/s, 1 MiB writes 876 against 795, depth 8 8,200 against 9,200. No clear gain, and a light volume would wait longer on a parallel disk |
| No record for a batch that completes no write | Written, but pointless: the client's parts have 256 KiB, so nearly every batch completes one |
| The record before its batch in the submission | Write p50 0.47 against 0.49 ms: noise |
| A third, empty request, so that the kernel submits both writes at once | No gain for writes, and 10% slower reads |
| Aligned receive buffers for 4 KiB | Not built. The copy for alignment is about 3% of a server's samples, and keeps a batch physically contiguous |
| Another `malloc` | Not tried. The controller's prefaulted heap relies on that of glibc |
| Less work in the read barrier | It has no samples with one writer |

Filling a small store remains slower than in 0.1.0. Per GiB, it takes 4,600 durable writes instead of 2,100, and 58 checkpoints instead of 21.

## Paired samples

Six samples per variant could not resolve 10%. So a last experiment ran the variants of each job in random order, for 0.2 to 0.5 s each, in 12 to 24 rounds. The figures are geometric
means of the ratio to the unchanged code within a round, with their standard error. The second is for CPU time per request.

| variant | job | rate, or p50 | CPU | decision |
| --- | --- | --- | --- | --- |
| One open batch behind one of 16 blocks, except for the rest of a long write | Mixed sizes at depth 32 | 1.03 (0.03) | 0.97 | |
| | Writes at depth 128 | 0.99 (0.08) | 0.97 | |
| The same without that exception | Mixed sizes at depth 32 | 1.14 (0.04) | 0.91 | Taken. The exception remains for a write that finds the log idle |
| | 1 MiB writes | 1.02 (0.01) | 0.99 | |
| Also 4 instead of 2 MiB of pending bulk writes | 1 MiB writes | 1.07 (0.01) | 0.96 | No: a small write can wait behind all of it |
| A checkpoint after 1/4 of the data | Writes at depth 128 | 1.11 (0.07) | 0.87 | Built for bursts, and reverted: the file grew to 2.7 times its data, against a goal of 2.5 |
| Polling at any depth | Writes at depth 128 | 1.17 (0.06) | 1.22 | No: a server's cores are shared |
| | Reads at depth 128 | 1.06 (0.03) | 1.53 | |

These variants give up a guarantee, and only show what it costs.

| without | job | rate, or p50 | CPU |
| --- | --- | --- | --- |
| Intent records | Write p50 at depth 1 | 0.84 (0.03) | 0.86 |
| | 1 MiB writes; writes at depth 128 | 1.07 (0.01); 1.06 (0.06) | 0.98; 0.99 |
| Intent records and seals | Paced p50 | 0.84 (0.02) | 0.89 |
| Seals; `statx` | Paced p50 | 1.00 (0.03); 1.01 (0.03) | 1.00; 1.00 |
| The confirmation of reads | Read p50 at depth 1; reads at depth 128; 1 MiB reads | 1.04 (0.02); 1.01 (0.05); 1.02 (0.03) | 1.01; 0.97; 0.91 |
| The client's window for bulk requests | Every job that it limits | 0.90 to 1.03 | 0.99 to 1.10 |

A paced write takes 440 us of CPU time, against 180 us in a program that only forwards and writes. Its profile is flat: 45% is user code, with no function above 2.5%. The same path takes 35 us at
depth 128, so most of that time is probably cache misses after each sleep. No change here reduced it.

## Allocations

Each `fallocate` waits for the file's running writes. Filling a small store took 423 per GiB, because a raised demand was refilled one segment at a time. A burst now
raises the target, and only what a caller waits for is refilled at once. That takes 99 to 132.

The change was first reverted, because one seed of `OverwritesAtFullSpeedWaitForTheCleaner` failed. A wrong guess: that the pool now noticed a full file system too late.
A trace showed that the guest had used up the ready segments while all garbage was still in the log, so the store saw no reason to clean, and reported `ENOSPC`. That took 1 of 1,200 seeds.
A store now awaits the running checkpoint of a long log first.

## Result

Three alternating runs of `benchmarks/run nbd` against each earlier version, on two idle machines. The comparison with 0.3.0 (`cf285776`) preceded the omitted trailer, the polling up to depth 64 and the
larger allocations. Both preceded the rule for large batches. The ratios are of medians, and differences under 20% are within the runs' ranges.

| job | 0.1.0 | now | ratio | ratio to 0.3.0 |
| --- | --- | --- | --- | --- |
| 600 writes/s: p50, ms | 0.63 | 0.70 | 1.12 | 1.04 |
| Their CPU time, us | 430 | 467 | 1.09 | 0.99 |
| Their KiB on both devices | 24.0 | 24.2 | 1.01 | 0.75, with the omitted trailer |
| Three idle servers, % of a core | 1.67 | 0.58 | 0.35 | 0.93 |
| Write at depth 1, p50, ms | 0.37 | 0.47 | 1.25 | 1.04 |
| Writes/s at depth 128 | 73,200 | 54,100 | 0.74 | 1.27 |
| Skewed writes/s | 19,900 | 56,900 | 2.86 | 1.11 |
| Read at depth 1, p50, ms | 0.153 | 0.187 | 1.22 | 1.02 |
| Reads/s at depth 32 | 30,500 | 49,800 | 1.63 | |
| Reads/s at depth 128 | 73,100 | 71,400 | 0.98 | 1.22 |
| Filling a volume, MiB/s | 953 | 691 | 0.73 | 0.87 |
| 1 MiB overwrites, MiB/s | 1,122 | 885 | 0.79 | 0.97 |
| 1 MiB reads, MiB/s | 1,708 | 1,393 | 0.82 | 1.09 |
| The same after random writes | 700 | 916 | 1.31 | 1.59 |
| Mixed sizes at depth 1, requests/s | 1,657 | 1,911 | 1.15 | 1.86 |
| Mixed sizes at depth 32, MiB/s | 398 | 415 | 1.04 | 1.16 |
| On tmpfs at depth 128, requests per CPU-second: reads; writes | | | | 1.38; 0.98 |

So most plain jobs remain behind 0.1.0. Intent records explain the writes at depth 1, and a third of the gap in large writes. The paired samples found no single cause for the rest, or for the reads.

## Other patterns

One run of 1.2 s each on tmpfs, before these changes, looked for cliffs by the servers' CPU time per request. A plain 4 KiB request at depth 128 took 20 to 28 us.

| pattern | us |
| --- | --- |
| Trims of 4 KiB; 32 writes to one block | 12; 16 |
| Random writes to a thin 500 GiB volume | 34 |
| Sequential writes of 512 bytes at depth 32 | 38 |
| A clone's reads; writes | 41; 38 |
| 4 KiB writes at any sector, which read two blocks each; the same on a clone | 63; 106 |

The worst was defragmentation: a read at depth 1 took 0.42 ms instead of 0.1 beside it, with 12 device reads per request.
