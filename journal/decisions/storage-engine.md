# Storage engine: write each block once

Figures come from one machine (32 virtual cores, one virtual disk, ext4) that ran builds and other
tests at the same time, so they are noisy. Each is a single run.

## Problem

The goal is 35,000 durable random 4 KiB writes/s with two copies on one disk, with at most 16 MiB of
memory per stored TB. The starting design was a write-ahead log with in-place checkpoints.

## The two write patterns, with fio

Direct I/O through io_uring, 2 s each, `O_DSYNC` except in the last row.

| pattern | result | p50 |
| --- | --- | --- |
| 8 KiB append to a hole | 1,779/s | 456 us |
| 8 KiB append to allocated, unwritten space | 2,492/s | 313 us |
| 8 KiB append to written space | 2,654/s | 218 us |
| 128 KiB append to unwritten space | 222 MiB/s | 436 us |
| 128 KiB append to written space | 363 MiB/s | 261 us |
| the same at depth 2 | 603 MiB/s | 350 us |
| 1 MiB append to written space, depth 2 | 1,410 MiB/s | 1,171 us |
| random 4 KiB in place, depth 64, no flush | 105,550/s | 577 us |

At the goal, in-place checkpoints need 70,000 of the 105,550 random writes/s, on top of 273 MiB/s of
log and the version pages, and they halve sequential throughput. The log alone carries 150,000
blocks/s at depth 2. So data stays where the log put it. The in-place design was measured only as
these patterns, and not built.

The first three rows are why segments are allocated ahead of use, and written with zeros when
batches are small. Zeroing doubles the bytes written while the file grows: at depth 1 the store
writes 6 bytes per byte of data, 3 without it. Large batches skip it.

## Decisions

**Mutations never read the index.** The highest version wins in every layer, so a write or a filled
block goes into a map in memory, and the comparison happens in reads and checkpoints. A release is
one flag on that map.

**The cleaner walks the index, not the victim.** A liveness bitmap costs 32 MiB per TB, twice the
allowance. Segment summaries need one index lookup per block in the victim, and the index of a
20 GiB volume (80 MiB) already exceeds the cache. Walking the index costs 0.4% of the data per pass,
needs no summary that could be damaged, and writes the moved data in volume order. The costs are
4 KiB reads of the live blocks, and that most victims are freed only at the end of a pass.

**All metadata is stored twice.** A damaged leaf loses the versions of 256 blocks, which the repair
protocol cannot restore, so the whole disk would be re-copied. The price is 12 KiB instead of 8 KiB
for a lone write, and an index of 0.8% instead of 0.4%. The copies are adjacent, so that one write
stores both; a fault that covers both still fails the store.

**Sessions instead of a checksum chain.** Suppose recovery discards a torn batch whose header is
intact, and the retry tears too but writes the same data. With a chain, the discarded batch becomes
valid again. A session number, written to the superblock at each opening, excludes it.

**Tails are references in the manifest.** Re-appending every tail at each checkpoint could put
600 MiB ahead of foreground writes. A tail is re-appended only when it lies in a victim.

**Coroutines inside, callbacks outside.** The tree merge is recursive with parallel reads. After a
failure no operation resumes, so there are no error paths to get wrong.

## What failed

- The property test passed its first 25 seeds, and then hung on several percent of further ones.
  On a full file system, `is_full` assumed a 260 KiB write, and ignored a checkpoint that waited for
  space. After a restart, the pool also retried one hole for ever although other free segments were
  allocated. No seed found wrong data.
- A hard limit on the log's length stalled writes until the running checkpoint ended. With a 20 GiB
  volume on the overloaded machine (load average above 100), a light volume fell 30 s behind. Pacing
  by the remaining log space was written first and dropped unmeasured: it only postpones the stall
  by a few seconds. Writes are now admitted in step with the checkpoint's progress. In the
  simulator (`SlowCheckpointPacesWritesInsteadOfStallingThem`) the longest delay fell from 90 device
  latencies to 28, and to 17 once moved blocks counted as progress after their read, not before.
- The first garbage allowance (half the live data plus up to 4 GiB) let a 2 GiB volume occupy
  6.2 GiB, for 1.28 bytes written per byte. Two copies of 20 GiB would not have fitted the test disk,
  so it is now a third plus up to 2 GiB.

## First figures

`store_benchmark --seconds 3`, one store, a 2 GiB volume and 150 copies, with the first garbage
allowance, at a load average of about 6. The probe is a second volume that writes 4 KiB every 2 ms.
CPU is user plus system time per request.

| workload | rate | p99 | probe p99 | CPU |
| --- | --- | --- | --- | --- |
| 4 KiB random write, depth 1 | 4,949/s, p50 0.17 ms | 1.2 ms | | 170 us (polling) |
| 4 KiB random write, depth 128, while cleaning | 100,061/s | 4.0 ms | 6.4 ms | 3.8 + 2.4 us |
| 256 KiB sequential write, depth 16, new file | 953 MiB/s | 5.4 ms | 6.9 ms | 158 us |
| the same over used segments | 1,281 MiB/s | 4.6 ms | 7.2 ms | 116 us |
| 4 KiB random read, depth 128 | 108,933/s | 2.6 ms | 5.4 ms | 3.8 + 5.0 us |
| 256 KiB sequential read, depth 16 | 1,484 MiB/s | 4.0 ms | 82 ms | 81 us |
| the same after random overwrites | 394 MiB/s | 19 ms | 28 ms | 633 us |

A restart with 144 MiB of log took 0.10 s, and peak memory was 29 MiB. At a load average above 140,
the random writes reached 44,267/s, and a restart with 266 MiB of log took 0.76 s.

The only 20 GiB run was at a load average of 100 to 600, before pacing: 15,837 and then 7,538
writes/s, 1.9 bytes written per byte, and a file of 32.8 GiB. It says nothing about the rate on a
quiet machine. The probe misses 5 ms beside every saturating load, and the 82 ms beside sequential
reads is unexplained.

## Lone writes

On the machines of the full-scale runs, most batches held one write, and kernel workers used 54% of a
core beside 88% for all servers. The guess was that those writes landed in unwritten extents. It was
wrong: they already landed in zeroed space, and block statistics count a flush as a write. The workers'
time is the flush after each `O_DSYNC` write on a disk without FUA, which only batching removes.

`b94b3b5` moved allocation and zeroing behind the write, left zeroed segments to the log, and dropped the
extra batch per second. `store_benchmark --volume-size 512KiB --seconds 5 --lone-writes 400`, with and
without that commit, in three alternating runs at a load average of about 20. Each run has two periods.

| | period | p50, ms | p99, ms | KiB written per write |
| --- | --- | --- | --- | --- |
| without | first | 0.50, 0.61, 0.58 | 1.6, 3.1, 1.6 | 25.5 |
| with | first | 0.64, 0.61, 0.46 | 4.6, 1.3, 1.7 | 25.4 |
| without | second | 0.54, 0.54, 0.61 | 2.4, 4.9, 6.1 | 24.4-25.0 |
| with | second | 0.64, 0.58, 0.40 | 1.7, 1.1, 0.8 | 23.9 |

The gain is the p99 of the second period, and 4% of its bytes. The median and the first period do not
change. Half of the bytes are zeroing, because the file is still growing.

**Not taken: 8 KiB instead of 12 KiB per lone write.** A batch of one block would keep its header's second
copy in the last sector of the following block. It needs format version 2 and three batch layouts in
recovery, and it does not remove the flush. It was not finished, measured or committed.

## Restart with a full log

Writes stop at 1 GiB of log, but checkpoints keep up: under saturating random writes the log peaks at
500 MiB on a 2 GiB volume and at 656 MiB on 20 GiB. A build with the checkpoint length doubled reached
986-991 MiB, and served again after 0.87, 0.88 and 1.06 s. Replay reads one segment at a time, and needs
no read-ahead for the goal of 2 s.
