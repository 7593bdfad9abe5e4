# The cleaner stayed at its minimum depth on a disk with slow reads

**Found by** the model that tested [the limit of the background depth](../../decisions/background-depth.md), on real processes. With reads of 8 ms and writes of 1 ms, sustained random writes fell from 2,240 to 1,100 per second.

**Cause.** The limit compared the cleaner's reads with the latency of small operations, which were nearly all writes of the log. So every read counted as queued.

**Fix.** A background read may also take 1.5 times as long as the small ones at the minimum depth. The finder's rate was not measured again.

**Cost.** In the heal matrix on disks, the p99 after the heal changed by -10 to +18% with seed 271. Four of the seven cases still meet every goal.

**Test.** `test_cleaner_reads_in_parallel_if_reads_are_slower_than_writes`, which failed in 5 of 5 runs without the fix.
