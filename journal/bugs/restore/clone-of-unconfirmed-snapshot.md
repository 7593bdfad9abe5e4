# A clone of a deleted snapshot was created during a restore

**Found by** the model that tested the operator's tools. The snapshot had been deleted and taken again after the backup.
The clone was healthy, and no read of it returned.

**Cause.** The snapshot was resolved in the unconfirmed record.

**Fix.** No snapshot of an unconfirmed volume resolves. A resize, which would start from the backup's size, is refused too.

**Test.** `tests/test_restore.py::test_unconfirmed_volume_is_neither_cloned_nor_resized`.
