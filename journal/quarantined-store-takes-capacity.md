# A quarantined store takes the space that its successor offers

**Found by** the model that tested the operator's tools.

**Symptom.** A removed server rejoined, and `buddy status` said healthy. Its disk then filled up below its reservations,
its volumes stayed degraded, and a write got no reply.

**Cause.** `Server::retire_disk` keeps the old file, and opens a new store with the same capacity. No finding names the file.

**Fix.** None yet.

**Test.** `test_quarantined_store_is_reported_or_lowers_the_capacity` is expected to fail.
