# An unconfirmed volume was exported with the backup's size

**Found by** the model that checked its record of requests against the promises. `qemu-img convert` succeeded without the
data past the old size.

**Cause.** Lookups were answered from the unconfirmed record, which also did not follow a reported size.

**Fix.** A lookup waits until the volume is confirmed, and that of an unknown name until `control confirm`. Open
connections are not affected. The record follows the reported size.

**Attempts and wrong guesses.** Updating the size alone leaves the time before the first report, and an absent
successor may have a larger size still. A snapshot's name has the same problem.

**Test.** `tests/test_restore.py::test_export_waits_for_the_current_size_and_snapshot`.
