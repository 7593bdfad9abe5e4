# A daemon did not start with a closed standard error

**Found by** the model that tested the operator's tools. Every daemon exited at once under `2>&-`.

**Cause.** The fix for the blocked log asserted that it could open a stream on descriptor 2. Before that, a socket
or a store could get the descriptor, and the log was written to it.

**Fix.** The program opens `/dev/null` on each closed standard descriptor.

**Test.** `tests/test_scripted_commands.py::test_daemon_runs_without_standard_error`.
