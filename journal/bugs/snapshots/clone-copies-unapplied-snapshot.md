# A clone was copied from a snapshot that its source had not applied

**Found by** the model that tested the core. An independent clone lacked a write of its snapshot for good.

**Cause.** A fill or a prepare lists a snapshot on a copy while some of its writes are still in the tail, which a
scan does not see. The source of a parent copy asked only whether the snapshot was listed.

**Fix.** `has_applied_snapshot` also requires the watermark to have reached the snapshot. The order of a parent
copy, each of its scans and each read of a snapshot use it.

**Attempts and wrong guesses.** Advancing the watermark, as other fill orders do, is not safe: this order does not
establish that the tail is committed.

**Test.** `FillSenderTest.ParentIsCopiedOnlyOnceItsSnapshotIsApplied`.
