# A write that another client had read was dropped on its writer's word

**Found by** the model that listed the promises, in a caveat of docs/limits.md.

**How it showed.** A write is committed, its reply is lost, and a backup reads it. Both disks then lose it. The writer has no acknowledgement, so its evidence
clears the truncation, and the backup can read the older data.

**Cause.** The writer knows only what it has seen itself.

**Fix.** Before a read of another generation returns a write that the writer has not confirmed, the primary commits an attach entry that changes nothing.
A truncation that drops the write drops that entry too, and is then not "only writes". The check follows the read, because the store may return a write that
was committed while the read waited. The replies to the writer's own reads now carry the watermark, which covers a write that it has read after a timeout.

Rejected on paper: a flag "has had a reader" in the table would end the automatic recovery of every volume that was ever backed up. Holding reads until the
writer has repeated its writes needs state that survives further failovers and the writer's crash.

**Cost.** Such a read waits for one more commit. Other reads and all writes cost the same, apart from an entry in a queue in memory.

**Test.** `ErasedBatchTest.WriterOfAWriteThatAnotherClientHasReadReleasesNothing`, with the seeded bug `foreign_read_is_not_logged`.
