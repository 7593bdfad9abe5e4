# A daemon died when the reader of its log exited

**Found by** the model that tested inputs and limits. A gateway died of SIGPIPE at its next log line.

**Cause.** No daemon ignored the signal.

**Fix.** `install_daemon_log` ignores it. etcd inherits that from its launcher.

**Test.** `tests/test_daemon_log.py::test_daemon_outlives_the_reader_of_its_log`.
