# A fenced gateway did not announce its readers

**Found by** the model that tested the clients. A gateway had the idle source of a handover and a reader. The destination exited, and
the primary failed. A rollback then succeeded under the reader, although every link was healthy.

**Cause.** The log names the holder, so a holder did not announce itself. An idle gateway never learns that it is no longer the holder.

**Fix.** A gateway announces itself in every epoch. [The readers' records](unrecorded-reader.md) already stop the unforced rollback, but a
forced one must refuse a connected client too.

**Cost.** One request per open volume and failover.

**Test.** `test_reader_beside_a_fenced_guest_prevents_a_rollback`.
