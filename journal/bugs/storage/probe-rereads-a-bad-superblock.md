# One bad sector in the first superblock kept a disk `slow` for good

**Found by** the model that tested the store, with read errors of 0.2 to 7 s at offset 0. The disk's volumes failed over, and stayed `degraded`.

**Cause.** Every probe began with that copy, and nothing rewrote it, because a disk without volumes makes no checkpoint.

**Fix.** A probe begins with the copy that was last valid, and has the superblocks rewritten when that changes. Remembering the
[bad block](slow-bad-sector-is-forgotten.md) was not enough: each checkpoint's write ends that memory, also on a drive that does not remap.

**Cost.** Two writes, once.

**Tests.** `StoreIoErrorTest.ProbeRewritesABadSuperblockAndDoesNotReadItAgain` and `test_disk_recovers_from_one_unreadable_superblock`.
