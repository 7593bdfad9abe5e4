# A client kept a size that a restore had undone

**Found by** the model that fixed the failover stalls, in 5 of 10,000 simulated schedules, such as seed 5501632.

**Cause.** A resize reached the client but neither member before the control plane was lost, so the restore undid it. A client's
size never shrinks. Both members refuse its requests beyond the old size as retryable, because they may only have missed a
resize, so they swap their roles three times a second. Repeating the resize ends it.

**Open.** `RestoreScenarioTest.ReadFinishesAfterTheRestoreHasUndoneAResize` is the expected failure.
