# A failed write took effect after another client's read

**Found by** the model that tested the core. A library write failed with `kTimeout` during a partition, and an NBD
client then read the old data. After the heal, it read the failed write's data, even if the writer had been killed.

**Cause.** The write stayed in the writer's TCP connection, whose kernel retransmitted it. Only the writer's own
next request, or another client's attach, supersedes it.

**Fix.** None, and none has been attempted. A reset of the channel (`SO_LINGER` 0) before the failure is reported would
stop the retransmission. It must also cover channels that were closed earlier, whose bytes the kernel still sends, and
it cannot recall a packet that the network delays. A deadline in the primary's clock would cover both, but changes the
wire format. The gateway's `io_timeout` uses the same code, and is untested for this bug.

**Test.** `test_failed_write_after_read.py`, which is expected to fail.
