# Scheduling index merges

Figures are single runs of `large_store_benchmark` at 41 TB and 20,000 writes/s unless stated, on a virtual
machine with a load average of 45 to 75. The device is a model (80 us, 2 GB/s, 500,000 operations/s), and the
clock includes the store's real CPU time.

## Problem

An independent test of a 41 TB index found three faults.

- Uniform writes make all base merges due together. The planner offered only a shard's largest due merge, so
  deferring it also deferred the small ones. Every shard then reached eight runs, which exempted it from the
  budget: checkpoints of 9.2 GiB and 18 s, and 4,000 writes/s.
- Pacing ignored the recovered log. After a crash, writes reached the log's limit early, and waited 5.7 to 10.6 s.
- A snapshot deletion counted the blocks of all snapshots as its gain, and wrote 516 MiB to free 0.4 MiB.

## Changes

| change | before | after |
| --- | --- | --- |
| Every due merge competes for the budget, and none is exempt. A shard with eight runs rewrites its latest one | 100 of 100 bases in one checkpoint (`MergePlanTest`) | 1 |
| A checkpoint's writes, merges and cleaning scale with the log space left at its start, down to 1/8 | Stall of 185 ms after a crash with 876 MiB of log, at 4 TB and 30,000 writes/s | 35 ms |
| A cleaning slice has 1.5 checkpoint lengths of work instead of 3 | Highest latency 1,311 ms | 98 ms. A full store's amplification in `StoreLoadTest` is 4.36 instead of 4.39 |
| A deletion's gain is counted before the merge | 516 MiB written | 0.09 to 0.12 MiB. The 0.4 MiB stay until the shard's next merge |

Without these changes the benchmark falls to 1,823 writes/s after 340 s, with a latency of 14 s. With all of
them it kept at least 19,912 writes/s in every 10 s for 470 s and two crashes, and its highest latency was 107 ms.
It writes 6 to 9 blocks per write meanwhile, because cleaning and the overdue merges run as fast as they can.

Overdue merges need no staggering. By computation, the budget of 1/3 page per change leaves 0.24 for bases, so
the last base is merged at 4.4% instead of 3.1%, and the shards are staggered from then on.

A count per snapshot in each run's summary would make the gain exact without reading, but changes the stored
format. The directories already have each page's highest version, so counting skips the pages that have not
changed since the snapshot. The result is not stored: after a restart, a shard whose upper bound calls for a
merge is counted once more, from all of its pages.

## What failed

- I blamed the 1,311 ms on the estimate that a page costs as much as three moved blocks. A weight of 8 gave
  442 ms, but only because it shrank the slice: a page takes about 20 us and a move 5 us. The cause was that
  freshly merged shards hold twice their share of the victims' blocks.
- The first benchmark encoded all 10^10 records, at 80 ns each. The disk now generates a base's pages on demand.
- Not done: the longest stalls, 100 to 140 ms, follow a restart, probably while the cleaner scans eight million
  segments before the checkpoint freezes the deltas. Several crashes within one checkpoint can still fill the
  log, and writes then wait for one checkpoint with 1/8 of the budgets.
