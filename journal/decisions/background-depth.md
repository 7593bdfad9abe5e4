# The depth of the store's background work

## Problem

Every case of the heal matrix on disks had a p99 that the store's cleaning set, with or without a fault. A trace of the checkpoints showed short passes of 500 to 1,100 moved blocks, whose
urgency reached 0.5 to 0.8. [The depth follows its square](store-cleaning.md), so up to 30 of 48 units, or 2 MiB, were in the device at once. A device that serves in order finishes them no
sooner, and each write of the log waits behind all of them.

## Options

These are fault-free simulations of three servers at 1,000 requests/s, with one seed and a temporary switch for each change. The figures are the worst p99 and the longest write, in ms.

| variant | disks at 30% | at 70% | 30%, mixed sizes |
| --- | --- | --- | --- |
| Before | 9.7; 20 | 69.6; 106 | 34.8; 53 |
| No cleaning, as a reference. Checkpoints remain | 6.1; 20 | 25.6; 53 | 34.8; 43 |
| A fixed depth of 2 | 4.4; 23 | 11.8; 59 | 28.7; 47 |
| A depth of 1, with operations of 32 instead of 128 KiB | 1.7; 6 | 10.2; 45 | 15.9; 32 |
| `BackgroundLimit` | 5.4; 9 | 18.4; 66 | 34.8; 43 |
| **The same, and a pass admits one more segment of writes** | 4.6; 7 | 11.3; 22 | 34.8; 43 |
| That segment, and the fourth power of the urgency, without the limit | 4.6; 7 | 10.8; 18 | 34.8; 43 |

- **A fixed depth** would limit the cleaner to a few thousand random reads per second on any device.
- **The fourth power** looked like a one-line fix. In a heal the urgency is really near 1, and it gave 15.4 and 57 ms in two cases where the limit gives 6.9 and 24.
- **Smaller operations** gain only on devices below about 100 MB/s, and quadruple the background's requests on all others. They were not built.
- **The added segment.** A pass of four segments admitted an eighth of half its gain at its start, which is a few dozen blocks. A store that is short of space does not get the segment.

The limit lowers the depth while background operations take over twice the latency of a small operation without them, plus 1 ms. That reference includes the queue of the device's other users,
so a store on a shared device keeps its share. A fixed target would starve the cleaner there, and on a device that is slow but parallel. The first version took the reference only from
unloaded moments, which continuous cleaning does not have. Operations at the minimum depth therefore move it too, slowly.

## Result

`benchmarks/heal_matrix.py --seeds 271 --match disk`. Each entry has the p99 in ms without a fault, the p99 after the heal, and that over its goal.

| case | before | after |
| --- | --- | --- |
| 20%, 600 s | 7.7; 17.4; **1.89** | 5.9; 6.7; 0.94 |
| 50%, 600 s | 59.4; 110.6; **1.12** | 23.6; 24.6; 0.80 |
| 30% | 6.4; 9.7; **1.13** | 3.1; 3.8; 0.94 |
| 30%, doubled | 9.7; 10.8; 0.88 | 4.0; 4.1; 0.87 |
| 70% | 45.1; 51.2; **1.16** | 7.7; 8.7; 0.94 |
| 30%, mixed sizes | 36.9; 47.1; **1.53** | 14.3; 21.5; **1.40** |
| 70%, mixed sizes | 590; 688; 0.83 | 983.0; 884.7; **1.61** |

With the same day's changes to the heal, the p99 after it is 8.7, 25.6, 3.8, 4.4, 8.2, 16.4 and 688 ms. The first case then heals in 261 instead of 575 s, and misses by 1.05. The last two miss by 1.07 and 1.25.

The cases with mixed sizes vary much with the seed, and with unrelated changes. These are the p99 after the heal in an earlier build, for the seeds 1, 2, 3 and 271:

| case | before | after |
| --- | --- | --- |
| 30% | 55, 23, 39, 47 | 14, 12, 7, 15 |
| 70% | 590, 115, 492, 688 | 139, 377, 221, 852 |

## Peak speed

`store_benchmark --volume-size 1GiB` on ext4, on a quiet 32-core virtual machine, in two series of three alternating runs of 2 and 3 s:

| job | before | after |
| --- | --- | --- |
| 4 KiB writes at depth 128, 1,000/s | 152, 101, 128; 103, 96, 108 | 121, 126, 146; 140, 128, 127 |
| 256 KiB overwrites, MiB/s | 2,591, 2,449, 2,153; 2,473, 1,930, 2,370 | 2,077, 2,018, 2,199; 2,393, 2,107, 1,870 |
| Filling, MiB/s | 1,972, 1,762, 1,550; 2,184, 1,738, 1,544 | 1,744, 1,762, 1,814; 1,812, 1,521, 1,659 |

The ranges overlap, but the median of the overwrites is 13% lower. That may be real: on a busy machine, pacing refused 64 and 103 of those writes instead of 20. Lifting the limit during a
burst was not tried. One volume over NBD reaches half of that rate, and was not measured again.

## What stands in the way

At 70% with mixed sizes, the change has no clear effect, and all four seeds miss the goal, where two did before. The references fell more than the heal's p99. In the small simulation that case had
164 ms with and without cleaning, so the guests' own large writes form its queue.
