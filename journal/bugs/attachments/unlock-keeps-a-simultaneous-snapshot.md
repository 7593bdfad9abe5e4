# An unlock kept the record of a deleted snapshot

**Found by** the model that tested the fixes of attachments. Concurrent commands took snapshots with one sequence. A TCP reader left one without
`DISC`, and its name was deleted and used again. No `volume unlock` then admitted unidentified readers to it.

**Cause.** A primary knows snapshots only by their sequence, and the other snapshots kept that.

**Fix.** After the unlock, the command looks up each snapshot that still has a record, and removes the records of that name with an earlier sequence.
A removal now matches the snapshot's sequence, so a concurrent unlock cannot remove the record of a new reader. A key that manages volumes may send it.

**Not built.** Removing each record whose name is not listed would trust the list, which is outdated after a restore.

**Cost.** One lookup for each such snapshot. The unlock must follow the reuse of the name. A record that several gateways share, in a full table, still stays.

**Test.** `test_unlock_admits_readers_after_the_deletion_of_a_simultaneous_snapshot`.
