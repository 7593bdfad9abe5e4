# A withdrawn confirmation kept its outdated snapshots

**Found by** the model that tested the restore's fixes. After a forced confirmation, the servers of a later
configuration returned. The volume continued from them, but listed a deleted snapshot, which was unreadable, and a
newer one lost its name.

**Cause.** The lineage with the highest revision won, and the forced confirmation had given the backup's lineage a
revision of the restored term.

**Fix.** A lineage whose restore points have skipped the chosen epoch ranks below every other.

**Test.**
`tests/test_unconfirmed_restore.py::test_withdrawn_confirmation_takes_the_snapshots_of_the_later_configuration`.
