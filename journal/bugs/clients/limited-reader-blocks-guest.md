# A reader of a volume with a limit stopped a VM from starting

**Found by** the models that tested the clients and the limits. With `--bandwidth 1M` and one `nbdcopy`, QEMU's open
timed out after 30 s.

**Cause.** All clients of a gateway share one first-in, first-out queue per volume, and the reader had put minutes
of requests into it.

**Fix.** A control request overtakes the I/O that waits for the limits. A connection submits at most 250 ms of
requests at the volume's limits and is otherwise not read, so the guest's I/O waits for a bounded share of each
other connection.

**Attempts and wrong guesses.** Letting only the claim overtake would have moved the wait to the guest's first read.

**Test.** `tests/test_rate_limits.py::test_guest_starts_and_reads_behind_a_reader_with_a_deep_queue`.
