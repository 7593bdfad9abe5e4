# A write of a closed connection reverted a newer one

**Found by** the model that tested the clients. A client closed a connection that had 64 MiB outstanding and one
more write. It resent that write on its other connection and then overwrote the block. The original ran last.

**Cause.** The first connection was paused for memory, and ran its backlog when it resumed. Only a new handshake
discarded such input.

**Fix.** Before a connection submits newly received writes, it asks the volume's other writable sockets whether
their peer has closed, and waits until those have been read to their end. After 1 s it closes those that read no replies. This costs one
`poll` per other writable connection and batch of input.

**Attempts and wrong guesses.** Dropping a connection's input as soon as its peer has closed is simpler, but libnbd
shuts down its sending side after `NBD_CMD_DISC`, and still expects its earlier writes to be executed.
The first fix closed every such connection after 1 s, which failed valid writes before a `DISC` on a volume with
limits. The model that tested the gateway found that (`tests/test_nbd_disconnect.py`), and then that two such
connections waited for each other. A closed connection now waits only for older ones, and its commands
wait for no conflicting command of a connection that waits for it.

**Test.** `tests/test_nbd_order.py::test_write_of_a_closed_connection_does_not_revert_a_newer_one`.
