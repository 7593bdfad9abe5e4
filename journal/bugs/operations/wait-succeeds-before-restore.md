# `status --wait` succeeds before a restore

The model that led the fixes reported that `status --wait` exited with 0 on controllers that awaited a restore.

**Cause.** An empty log has no volume, and so no unhealthy one.

**Fix.** The command also waits for the end of the findings under which the counts can be incomplete or a restart is unsafe.

**Tests.** `test_wait_fails_until_a_restore_is_confirmed`.
