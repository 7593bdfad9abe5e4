# The independent check sometimes missed a deleted volume's final read

**Found by** a run of all tests on a loaded machine.

**Symptom.** "added6-0 was not read completely after its last write", always for the first volume of `recreate_volumes_of_guests`.

**Cause.** `pause_recorders` sent SIGSTOP and did not wait for it. In a kept record, a reply was recorded 10 us after the final snapshot had
started, so the checker rightly did not count that snapshot.

**Fix.** The pause waits until every thread has stopped. The checker is unchanged.

**Test.** `test_promises_hold_for_reconnecting_guests`.
