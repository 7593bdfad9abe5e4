# A brief read error of the only intact copy fails a read

**Found by** the model that tested the core. With the primary's block corrupt and the buddy's reads failing for 0.3 s,
a guest got `EIO` at once, although the block was intact.

**Cause.** `BlockRepairer` took the first answer `kUnreadable` as final, like `kAbsent`.

**Fix.** It asks such a source again until the repair's timeout of 1 s. A read of a block that stays unreadable therefore
fails a second later. An unbounded wait was rejected: a bad sector is usually permanent, and a rollback that waits for it
would block every attach.

**Test.** `DamageWaitTest.ReadOutlastsABriefReadErrorOfTheOnlyIntactCopy`.

**The primary's own error.** That fix missed the mirrored case: the primary's block is unreadable, and the buddy answers at once
that its own is corrupt. Before a read fails for good, the primary now reads its block again until the same second has passed, and
stores it anew if that succeeds. Reading it again in parallel with the requests was rejected, because a bad sector can occupy a disk
for seconds and the buddy usually has the block. A read of a lasting bad sector without an intact copy now fails a second later, and
a partial write of it delays the volume's other writes for that second. Test: `ReadOutlastsABriefReadErrorOfThePrimary`.

A clone's copy was suspected of the same, but waits (`CloneCopiesABlockAfterItsReadErrorsHaveEnded`). For rollbacks, see
[failed-rollback-mixture.md](../snapshots/failed-rollback-mixture.md).
