# A daemon whose log was a full pipe never exited

**Found by** the model that tested inputs and limits. After SIGTERM the daemon closed its ports and stayed.

**Cause.** The exit handler waited without a deadline for the log's thread, which was blocked in a write.

**Fix.** The wait ends after 2 s, and the log writes through its own unbuffered stream.

**Attempts and wrong guesses.** The deadline alone did not make the test pass. The exit also flushes `stderr`, whose
lock the blocked thread held.

**Test.** `tests/test_daemon_log.py::test_daemon_exits_although_its_log_is_a_full_pipe`.
