# Two overloaded disks swapped hundreds of roles when they briefly counted as healthy

**Found by** the model that worked on the store's cleaner, in the simulator: `RepeatedWorkTest.OverloadedDisksServeNoAbandonedReads` failed on 10 of 30 seeds, and passed on its own by a few reads.

**Cause.** Both overloaded disks counted as healthy for 0.4 s, probably because the scheduler keeps the device's queue short. The waiting clients' complaints were then no longer explained by a slow pair,
and the leader issued 467 grants within two seconds.

**Fix.** A slow disk explains such a complaint for another 1.5 s, which is the time that a relapse needs to show. A complaint about an unreachable primary is unaffected.

| seeds | reads in 20 s, of 2,400 possible | below the limit of 1,920 |
| --- | --- | --- |
| 1 to 12, before | 1,645 to 2,191 | 7 |
| 1 to 30, after | 2,165 to 2,200 | 0 |

**Not taken:** counting the scheduler's queue as the disk's latency. A busy disk that was slow once would then stay slow.

**Cost.** A swap for a client that its primary refuses can come 1.5 s later, directly after a member's disk was slow.

**Test.** `RepeatedWorkTest.BriefRecoveryOfOverloadedDisksKeepsTheirThroughput`, whose seed had 1,645 reads without the fix.
