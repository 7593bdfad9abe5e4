# A clone of a deleted snapshot was created during a restore

**Found by** the model that tested the operator's tools. The snapshot had been deleted and taken again after the backup.
The clone was healthy, and no read of it returned.

**Cause.** The snapshot was resolved in the unconfirmed record.

**Fix.** No snapshot of an unconfirmed volume resolves.

**Test.** `tests/test_restore.py::test_snapshot_of_unconfirmed_volume_is_not_cloned`.
