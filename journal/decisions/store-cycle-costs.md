# What a cycle of checkpoint and cleaning costs a small store

## Space that was returned and allocated again

`fallocate` had 3.6% of the servers' samples in a cell whose stores did not grow. A checkpoint took segments, which the pool replaced at once. It then freed as many, which the pool returned, with a sync for each run.
The limit on the file's size left no room between the two for a store of 75 MiB with a reserve of 64 MiB for tails. That was 0.02 to 0.03 operations per write, and an allocation or deallocation locks the file.

**Wrong guess:** that the limit only lacked the reserve for tails. Adding it changed nothing, because a cycle's peak exceeds the limit by several partly filled segments.

While its log grows, a store now keeps what one cycle frees. The file reached that size in every cycle anyway. On ext4, discards fell from 0.002 to 0.003 per stored write to none. The p99 and the other counts stayed within
[their ranges](store-in-memory.md#on-a-disk).
