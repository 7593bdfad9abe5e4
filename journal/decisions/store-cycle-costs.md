# What a cycle of checkpoint and cleaning costs a small store

## Many copies

A store with 5,300 copies and 180 MB of data wrote 104 MB/s for 4 MB/s of guest data. `store_benchmark --copies 5300 --volume-size 32KiB --lone-writes 2000` reproduces that.

**Wrong guess:** that a pass had many slices, each with a manifest. A trace showed one slice per pass, and about 30 passes after each checkpoint. Each took a seventh of the remaining garbage, and rewrote
the manifest and a page of every copy that it touched. The last ones moved 170 to 450 blocks, and wrote 4,000. The limit on garbage covered two manifests, but not those pages.

A checkpoint's *overhead* is now the manifest and one page per shard, 13,000 blocks in that store. These are counts from single runs of 72 s on tmpfs:

| least limit on garbage | least pass | checkpoints | KiB written per write, in two periods | file, MiB |
| --- | --- | --- | --- | --- |
| Two manifests | Two segments | 276 | 40; 65 | 465 |
| Two manifests | Two overheads | 38 | 33; 40 | 610 |
| Two overheads | Two segments | 29 | 19; 16 | 579 |
| One overhead | One overhead | 22 | 19; 18 | 570 |
| Two overheads | Two overheads | 11 | 15; 15 | 668 |

The store takes two overheads and one: 13 and 17 KiB per write, and 724 MiB, which includes a reserve of 64 MiB for tails and the kept segments below. With 150 copies,
the overhead is about one segment, and changes nothing. Pages that fill at most half a segment do not count: they only shifted the passes of tiny stores.

Three alternating runs on ext4, on a quiet 32-core virtual machine, at 4,000 writes/s. They include the kept segments and the [limit on depth](background-depth.md).

| second period of 10 s | before | after |
| --- | --- | --- |
| KiB written per write | 70, 66, 76 | 24, 24, 23 |
| Processor time per write, us | 222, 225, 220 | 128, 121, 125 |
| p50, ms | 1.34, 1.66, 1.22 | 0.38, 0.37, 0.42 |
| p99, ms | 32, 35, 28 | 25, 18, 26 |
| File, MiB | 450, 467, 458 | 756, 755, 718 |

The p99 stays high, probably because a checkpoint still describes all copies without yielding. That was not traced.

An incremental manifest was not built. It needs a new format, and saves only the smaller part of the overhead.

## Space that was returned and allocated again

`fallocate` had 3.6% of the servers' samples in a cell whose stores did not grow. A checkpoint took segments, which the pool replaced at once. It then freed as many, which the pool returned, with a sync for each run.
The limit on the file's size left no room between the two for a store of 75 MiB with a reserve of 64 MiB for tails. That was 0.02 to 0.03 operations per write, and an allocation or deallocation locks the file.

**Wrong guess:** that the limit only lacked the reserve for tails. Adding it changed nothing, because a cycle's peak exceeds the limit by several partly filled segments.

While its log grows, a store now keeps what one cycle frees. The file reached that size in every cycle anyway. On ext4, discards fell from 0.002 to 0.003 per stored write to none. The p99 and the other counts stayed within
[their ranges](store-in-memory.md#on-a-disk).
