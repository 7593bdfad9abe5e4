# A reader continued on rolled-back data after an unlock or the upgrade

**Found by** the model that tested the fixes of attachments. A TCP client read `disk+ro`. After `volume unlock` and a rollback, it reconnected
through a gateway without its marker, and read the older data without an error. The same happened to a reader of 0.4.0 whose gateway was
restarted on 0.5.0, or that had opened at a primary of 0.4.0.

**Cause.** An unlock erased every record of rule B11, also the current ones, for which the operator had no reason to stop anything. The primary
could not tell them apart, because a record had only a hash of its meaning. And only a handshake or a reload added a record, once, without
checking the result.

**Fix.** A record has the rollback count or the snapshot's sequence, so the primary knows which are outdated, and an unlock removes only those.
A marker stores whether its readers are recorded. Until they are, the gateway repeats the addition, also after a restart. The flag is in a
field that 0.4.0 ignores and clears, because that release takes every bit of the flags for a revocation.

**Not built.** Adding the record at every start, without the flag, would bring back an outdated record after each unlock. Refusing all
unidentified readers at the first rollback of a volume from 0.4.0 would break programs that follow its manual.

**Cost.** An unlock before a rollback no longer spares the one after it. A gateway's first start on 0.5.0 adds a record for each marker of
unidentified clients, also of those that have ended without `DISC`. A reader stays unknown until its gateway runs 0.5.0.

**Tests.** `test_connected_reader_is_refused_after_an_unlock_and_a_rollback`,
`test_reader_from_before_the_upgrade_is_refused_after_a_rollback` and `ReaderRecordsTest.UnlockRemovesOnlyOutdatedRecords`.
