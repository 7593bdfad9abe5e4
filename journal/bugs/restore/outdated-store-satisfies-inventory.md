# A restore took an outdated store for the current one

**Found by** the model that tested the control plane. Both servers of a later volume ran with outdated copies of their
stores, and `control confirm` succeeded without that volume. The model that fixed it found the second half.

## A copy from before the backup

**Cause.** Such a copy is quarantined, and its empty replacement counted as the server's store, although the current one
can still exist. [empty-store-satisfies-inventory.md](empty-store-satisfies-inventory.md) had added that exception on purpose.

**Fix.** The exception is gone, so the server needs its current store or `--lost`. The command also waits for the retirement
of a disk that a report has shown to be old, which the review could otherwise do up to 0.5 s after the confirmation. A
store that was replaced before the backup no longer counts by displacing an empty one.

That wait at first applied to the confirmation of names too. The review retires nothing while a server is absent, so it
never ended. `ForcedConfirmationContinuesWithoutOldMember` showed that.

**Cost.** A server whose only store is outdated needs `--lost`.

## A copy from after the backup

Nothing reveals it, so the confirmation succeeds.

**Symptom.** The returning current store was quarantined as a fork, and its disk was recorded as lost. `status` did not
name the file, and the runbook says to delete such files once every volume is healthy.

**Fix.** The log records the position at which each store first registered after the restore. A store that has seen no
leader since the restore, and is beyond that position, is refused and left in place. `status` reports it, and a
repeated restore recovers its volumes.

Two options were rejected on paper. Admitting the store needs a proof that the copy has promised nothing since. Refusing
every store from before the restore would also refuse each plain old disk, which can be replaced without an operator.

**Not fixable.** After the confirmation the two stores have diverged, so one cluster can keep only one of the histories.

**Tests.** `tests/test_restore_with_outdated_store.py`, of which only the case with `--lost` passed without the fix, and
`test_previous_store_does_not_satisfy_the_inventory`. No test forces the race with the review.
