# `cluster start` showed a warning instead of the error that had ended a daemon

**Found by** `test_upgrade_and_rotation_under_load_close_no_connection` on a loaded machine. A server of the previous release refused a converted store, and the
command quoted a warning about its capacity.

**Cause.** A daemon's log is written by a thread of its own, and was flushed only at the exit. `main` printed the fatal error before that, so earlier records
could follow it. `cluster start` quotes the last line.

**Fix.** `main` flushes the log before it prints the error.

**Test.** That test, which showed it once. No test forces the order, because that needs the log's thread to be descheduled.
