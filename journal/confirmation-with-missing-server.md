# `control confirm` with a missing server uses an old disk

**Found by** the simulator, and listed by the model that read the project's history. A primary paired with a server that
the backup lacks, and its disk was then rolled back. If the operator confirms the restore while that server is down,
the old pair serves stale data.

**Cause.** No running process and no present disk has any trace of the missing server. The same reports arise in a
cluster that never had it, where the volume must continue.

**Not fixed.** Only the operator's inventory can tell the two apart, which is what the command asserts. When the server
returns, the volume is reported as diverged and its copy is kept, now also through a later restore.

**Attempts and wrong guesses.** Refusing the command while any view names an unknown disk does not cover this case,
because no present view does. It would also leave no way to delete a volume whose added servers are lost for good.

**Test.** `tests/test_restore.py::test_old_disk_is_not_used_while_an_added_server_is_missing`, an expected failure.
