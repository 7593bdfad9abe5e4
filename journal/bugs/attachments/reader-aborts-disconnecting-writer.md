# A reader's open failed the writes of a holder that was disconnecting

**Found by** the model that tested ownership. A libnbd writer called `shutdown()` with 100 writes outstanding at 16 IOPS, and `nbdinfo` opened
the volume. Half of the writes failed.

**Cause.** An open waits 3 s for a connection whose peer has closed, and then closes it. A shutdown of the sending side looks the same.

**Fix.** The open spares a connection that has been sent a reply during the wait, and has not hung up. The new client gets a read-only export.

**Rejected on paper.** `POLLHUP` alone is not enough. A killed TCP client causes it only after a reply, so on a stalled volume its
replacement would get a read-only export for 60 s. A holder that gets no reply for 3 s is therefore still closed.

**Test.** `test_writes_before_a_disconnect_succeed_although_a_reader_opens`.
