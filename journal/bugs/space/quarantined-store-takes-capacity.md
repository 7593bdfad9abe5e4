# A quarantined store takes the space that its successor offers

**Found by** the model that tested the operator's tools.

**Symptom.** A removed server rejoined, and `buddy status` said healthy. Its disk then filled up below its reservations,
its volumes stayed degraded, and a write got no reply.

**Cause.** `Server::retire_disk` keeps the old file, and opens a new store with the same capacity. No finding names the file.

**Fix.** `QuarantineMonitor` measures the part of the capacity that such files leave the file system unable to supply. Heartbeats report it, and
placement counts it like data without a reservation. `quarantine_space_low` names the files when they matter. Lowering the store's own
capacity was rejected: an upgraded server with an old file could then refuse to start, and a deletion would need a restart.

**Test.** `test_quarantined_store_is_reported_or_lowers_the_capacity`, and `test_quarantined_space.py`, whose disk filled up without the fix.
