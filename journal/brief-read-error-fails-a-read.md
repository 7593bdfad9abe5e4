# A brief read error of the only intact copy fails a read

**Found by** the model that tested the core. With the primary's block corrupt and the buddy's reads failing for 0.3 s,
a guest got `EIO` at once, although the block was intact.

**Cause.** `BlockRepairer` took the first answer `kUnreadable` as final, like `kAbsent`.

**Fix.** It asks such a source again until the repair's timeout of 1 s. A read of a block that stays unreadable therefore
fails a second later. An unbounded wait was rejected: a bad sector is usually permanent, and a rollback that waits for it
would block every attach.

**Test.** `DamageWaitTest.ReadOutlastsABriefReadErrorOfTheOnlyIntactCopy`.

**Still open.** The primary does not repeat its own read (`ReadOutlastsABriefReadErrorOfThePrimary`), and a rollback skips a
block that becomes unreadable for longer after its first write (`RollbackThatMeetsReadErrorsLeavesNoMixture`). A clone's
copy was suspected of the same, but waits (`CloneCopiesABlockAfterItsReadErrorsHaveEnded`).
