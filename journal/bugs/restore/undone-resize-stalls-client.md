# A client kept a size that a restore had undone

**Found by** the model that fixed the failover stalls, in 5 of 10,000 simulated schedules, such as seed 5501632.

**Cause.** A resize reached the client but neither member before the control plane was lost, so the restore undid it. A client's
size never shrank. Both members refused its requests beyond the old size as retryable, because they might only have missed a
resize, so they swapped their roles three times a second without end.

**Fix.** Epochs and sizes both grow within one log, so a route with a later epoch and a smaller size proves the restore. The
client then takes that size, and fails the requests beyond it. The first swap provides such a route.

**Failed attempt.** At first a session that reads snapshots shrank too, from its initial maximum size to the volume's. 28 of
1,800 schedules then stalled.

**Cost.** A guest that has seen the larger size gets `EIO` there until the operator repeats the resize. The simulator accepts
that error only beyond a size that a restore has reverted.

**Test.** `RestoreScenarioTest.ReadFinishesAfterTheRestoreHasUndoneAResize`, whose read never finished without the fix.
