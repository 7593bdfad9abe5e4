# An interrupted command's snapshot held later writes

**Found by** the model that ported the known bugs to tests. After `snapshot create` had ended with SIGINT, its snapshot
was taken when the volume served again, with writes sent since.

**Cause.** The leader cancelled a pending snapshot only at its own timeout, and a new leader never did.

**Fix.** The leader accepts a snapshot only while a connection of its request is open, and cancels it when the last one
closes. A new leader gives commands 6 s to reconnect. A command whose connection is reset before the snapshot is taken
now fails.

**Limit.** A command that gives up behind a partition can end before the leader sees that. It reports that the request
may still take effect.

**Test.** `test_interrupted_snapshot_holds_no_later_write`, which failed without the fix.
