# A snapshot that a restore brought back returned zeros

**Found by** the model that tested snapshots. Only a retained copy had stored a snapshot's deletion, and it was absent
during the restore. It rejoined by a replay, listed the snapshot again, and served zeros for it after a failover.

**Cause.** The check of an absent copy compared its coverage, but not its lineage.

**Fix.** The controller repeats a deletion that the copy's view shows. If a clone or a rollback uses the snapshot by
then, the copy loses its record instead.

**Attempts and wrong guesses.** The first fix always dropped the record. The simulator's checker showed that this leaves
the volume's older data with one copy, for the sake of a snapshot that the operator had deleted.

**Tests.** `RestoredSnapshotTest`.
