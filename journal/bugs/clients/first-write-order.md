# Writes of two connections changed their order while the volume attached

**Found by** the model that tested the clients. Connection 2 wrote a block, connection 1 wrote it 0.3 s later, and
the first value remained.

**Cause.** Each connection stopped reading until the attach had finished. The first to resume submitted its whole
backlog.

**Fix.** A connection keeps reading, and queues up to 256 commands with their number of arrival. `CommandQueue`
releases a command only when no other connection has an earlier one that conflicts with it. `NBD_CMD_DISC` waits for
the queue.

**Attempts and wrong guesses.** One strict queue per volume would have made every reader wait for a writer's attach.

**Test.** `tests/test_nbd_order.py::test_writes_keep_their_order_while_the_volume_attaches`.
