# A read error quarantined an intact store

**Found by** the model that tested the store, with read errors that lasted 200 ms.

**Symptom.** The server renamed an intact store to `*.quarantined-*`, although it had a volume's last copy.

**Cause.** `Device::read` fills an unreadable block with a pattern, and returns its location. The readers of pages and
superblocks ignored that list, so they saw two checksum failures, which mean damage. The check of the whole device
passed, because it reads only the superblocks.

**Fix.** `Device::read_valid_copy` reports damage only if it has read every copy. Otherwise an open store retries every
100 ms, and the wait counts as one running operation, so that the disk is reported as hung and its volumes fail over. A
store that is opening fails with an I/O error. Permanent errors in both copies of a page now need an operator.

**Tests.** `StoreIoErrorTest.UnreadableIndexCountsAsHangAndEndsWithoutRestart`,
`UnreadableSuperblockBesideDamagedOneIsNoDamage` and `UnreadableRangeDuringOneRunLosesNothing`.
