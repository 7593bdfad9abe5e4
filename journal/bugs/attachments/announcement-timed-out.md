# A deletion ignored a standby whose announcement had timed out

**Found by** the model that tested the clients. An idle library standby was cut off during a failover for longer than its
`io_timeout`. Ten seconds after the heal, a deletion without `--force` succeeded.

**Cause.** The client announced itself once per epoch, and not at all if it had another request. Nothing repeated a request that timed out.

**Fix.** `VolumeSession::is_announcement_due_` stays set until the epoch's primary has answered a `kInspect`. The session sends one
whenever its queue becomes empty.

**Limit.** The log does not record a library standby, so a new primary cannot count it during the cut itself. Its requests then fail
after a deletion or a rollback, so it never reads changed data.

**Test.** `test_idle_library_standby_prevents_a_deletion_after_a_partition`.
