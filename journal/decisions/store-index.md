# The store's index: sorted runs instead of radix trees

One virtual machine, 32 cores, one virtual disk with ext4. "Quiet" figures are three alternating runs
with nothing else running. "Loaded" ones are single runs at a load average of 50 to 95, so only their
counts mean much.

## Problem

A server of the target fleet holds 41 TB, which is 10^10 blocks and 160 GB of index. With uniform writes, every
write there dirties its own radix leaf and nearly its own parent: two reads and four page writes, as each
page is stored twice. That gave 3,600 writes/s, and three device reads per cold read. Snapshots also
need several versions per block, and a leaf has one slot.

## Roofline

| budget | value | consequence |
| --- | --- | --- |
| Memory, 16 MiB per TB | 0.07 bytes per block, or 21 per page of 300 | One 12-byte descriptor per page. Filters for at most about 2% of the blocks. |
| Two reads per cold read | one page and the data | Everything above the page is in memory, and at most one run is read. |
| Amplification 2.5 at 70% | Greedy cleaning of 63% live segments writes 1.6, and 1.9 with its working space | About 0.5 blocks per write remain for the index. A leaf per write costs 2. |
| Restart in 2 s | 512 MiB of log | At most 131,000 changes wait in memory: one per 300 pages. |

So changes must be buffered on disk, in more than one level.

## Options

| option | why not |
| --- | --- |
| Radix tree with its interior in memory, and displaced entries in a tree per snapshot | Two reads per cold read, but still two page writes per write. A read of a snapshot searches up to 32 trees, and a sparse tree takes 8 KiB per entry. Not built. |
| A buffer page per interior node | Three reads, and still one page write per write. Not built. |
| Leveled files as in LevelDB | Its levels above the last hold a tenth of the records, whose filters exceed the memory. Not built. |
| **Shards of sorted runs** | Built in `9a693a9`. |

A merge never crosses a shard, so it is bounded, and a checkpoint can plan all of its work and admit
writes in step with it. The base is merged at 1/32, because that bounds both the filters (5 MiB per TiB)
and the replaced blocks that still count as live. A record is 7 to 14 bytes, packed with widths per page.
Computed for 41 TB: 0.06 blocks per write for each shard's newest page, 0.2 for the middle runs, 0.25 for
the base unless the cleaner rewrites it anyway, and 0.09 for the manifest and the segment table. That
table would have cost 0.43 with 1 MiB segments, so large stores have segments of up to 8 MiB.

Snapshots came almost free: records are sorted by block and version, and a merge keeps one per snapshot
interval. A tombstone under newer data is split for each block, so a trim between two snapshots can triple
the records of a sparse range. Keeping tombstones whole needs overlapping pages, and was not worth it.

## Results

`store_benchmark --dense-index`, one store. Every block has an index entry, but only the written ones have data.

| volume | index | result |
| --- | --- | --- |
| 1 TiB, quiet | 4.6 GiB, against a cache of 48 MiB | 148,000-173,000 writes/s, p99 1.6-1.9 ms, 1.09 blocks written per write. At 4,000/s, p99 0.5-0.7 ms. Restart with 511 MiB of log: 0.17 s. Peak memory 80-88 MiB. The 2.6 million writes end before a base is due. |
| 256 GiB, loaded | 1.2 GiB | 92,000 writes/s and 1.19 blocks per write, with every base merged about once. 1.88 blocks read per read. |

A dense index of 41 TB needs 190 GB of disk, and was run only [on a model](merge-scheduling.md).
With 320,000 blocks spread over 41 TB the new
index is 10 MB, so that test no longer exercises a large index.

It costs CPU where the old index was cheap. A sequential write of a new 2 GiB volume takes 74-86 us of user
time per 256 KiB instead of 31-34, because each base is rewritten many times while it grows. It ran at
1,211-1,691 MiB/s against 1,285-1,944 (quiet).

## What failed

- The property test, with pages of two records, made the index three times the data. A checkpoint then
  exceeded the capacity. The reserve now grows with the index.
- Background reads and writes shared a limit, and a write that waited for space kept its share. With the
  limit at 2, a scan waited for ever for a directory. The property test found it at once.
- A block counted as unreadable after three failed reads, which random errors produce too: 2 of 10,000
  schedules quarantined an intact store. Now 32 reads of the superblock must also succeed.
- Not done: when both copies of an index page are lost, the whole store still fails. Failing one copy needs a
  way to recount the segments that the page referred to.
