# Two damaged blocks failed a restarted store

**Found by** the model that tested the store.

**Symptom.** After a restart, damage to a log header and the data block behind it got the whole store quarantined, although the
header's other copies were intact.

**Cause.** A session may write its first batch over a torn one with the same number, whose trailer then remains. Recovery knew only
the last session's batches. For an earlier batch, it trusted a second copy of the header only if all data matched it.

**Fix.** The superblock lists the 16 latest earlier sessions that added batches, so recovery knows which session wrote a batch, and
ignores the headers of others. The former rule remains for older batches, and for those from before the list. The format version is
unchanged, because an earlier program ignores the longer payload.

Authenticating a header by its successor's session was rejected: two consecutive dropped batches would vouch for each other.

**Tests.** `test_restarted_store_survives_a_damaged_header_and_data_block`, `StoreDamageTest.EarlierSessionSurvivesDamageToHeaderAndData`,
and for the stale trailer `TrailerOfDroppedBatchDoesNotReplaceLostHeader`.
