# Cleaning, pacing and the size of the file

The machine, and the meaning of "quiet" and "loaded", are as in [store-index.md](store-index.md).

## Stalls

Trims were not paced, because they take almost no log. The cleaner's moves took the free space, which came
back only at the end of a pass, so a full store refused every write until then.

A pass now starts while about 4% of the capacity is free, gives 5/8 of that to its moves, and admits the rest to
writes in step with its progress. A checkpoint paces the number of changes as well as the log. In the simulator
(`StoreLoadTest`, a full store, 1 ms per operation) the longest wait was:

| step | operations |
| --- | --- |
| First version: a pass could take all unreserved space for its moves, and admit nothing | 79 |
| Space left for writes; the log could still overshoot between two checkpoints, and hit its limit | 59 |
| Writes wait for the checkpoint to start once the log has its maximum length | 7 |

Beside a saturating volume on an 88% full pair (`AgedStoreTest`), a light volume's longest write takes 9
operations, and 7 beside trims.

A fixed 32 background reads put the p99 of a disk with 3,000 operations/s above 5 ms. The depth now follows the
square of how far the writes have used their allowance, from 2 to 48.

## File size against speed

Greedy cleaning of uniform writes moves about 1.1 blocks per write at 1.5 times the live data, and 0.2 at
2.5 times. Each moved block is a random read. `store_benchmark`, 2 GiB, 4 KiB random writes at depth 128, quiet:

| policy | writes/s | blocks per write | file, MiB |
| --- | --- | --- | --- |
| Before: a third of the live data and 2 GiB | 135,000-207,000 | 1.2-1.35 | 5,780-6,020 |
| Always 1.5 times (`8422a00`) | 51,000-66,000 | 2.4-2.5 | 3,090 |
| **1.5 times, plus what is written above 64 MiB/s** | 141,000-161,000 | 1.35 | 5,090, and back to 1.5 times afterwards |

The strict limit also cut sequential overwrites of a fragmented volume from 2,400 to 550-770 MiB/s. The target
server writes 1.6 MiB/s, so it never uses the allowance. The first version forgot the allowance at a restart, and
returned it during heavy reads. Sequential writes then ran at 210-380 MiB/s, and random reads lost 15%. Both
rules were changed, and not measured again on a quiet machine.

## Lone writes

A lone write took two header blocks and its data, and zeroing the segment beforehand doubled that. The header's
second copy now rides in the next batch's header block. At depth 1 on a growing file, 6.0-6.3 blocks per write
became 4.0-4.1 (quiet).

The goal of 3 is missed while the file grows, and in the long run at 1.5 times the live data: half of a log
segment is headers, so it is compacted once more than other data. The simulator gives 4.4 there. Not built:

- Headers in segments of their own would give about 3.2, but need two durable writes per batch.
- Without zeroing the count is 2 while the file grows. But each write to an unwritten extent commits the file
  system's journal, which the device pays for, and which added 95 us in [storage-engine.md](storage-engine.md).

Checking the file's path after each write with `stat` raised the p50 at depth 1 from 0.12-0.17 to 0.19-0.22 ms.
The guess is that asking for a timestamp makes the kernel update the inode at the next write. With `statx` for
only the inode number and the size, it was 0.14-0.18 against 0.15-0.16 (quiet).

## Defragmentation

Rewriting whatever is scattered would multiply the writes of a database that nobody scans. So a shard is
rewritten when a quarter of its blocks start a fragment, and either long reads have spent as many extra
operations on it as a quarter of its blocks, or the store is idle. The first version of the benchmark reported an
amplification of 3.9 at 70% instead of 2.0: its final verification had started this.

Measure `fragments`, 1 GiB, quiet: 1 MiB reads over NBD run at 1,497-1,838 MiB/s on a new volume, at 480-523 after
random writes, which is the disk's limit for 4 KiB reads, and at 1,436-1,809 after 15 s of idleness.

## The suspected tail regression

On a shared disk, measure `tail` had given a write p99 of 30, 35 and 721 ms at `939eee5`, against 5.9, 7.4 and 37 ms
at `2842e38`. On a quiet machine `939eee5` gives 4.1, 7.4 and 6.4 ms, and `ccab09f` 4.9, 4.9 and 4.4 ms, alternating.
So the high values do not reproduce. `2842e38` was not run in this series.

## A regression

With the burst allowance, deleting a volume that had just been written returned no space: the allowance fell to 0
with the live data, but the limit of the file's size was not computed again.
