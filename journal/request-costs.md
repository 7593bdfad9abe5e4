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
