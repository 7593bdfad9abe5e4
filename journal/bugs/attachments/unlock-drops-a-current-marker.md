# An unlock dropped the marker of a current reader

**Found by** the model that tested the fixes of attachments. An idle TCP reader of `disk+ro` lost its connection. After `volume unlock`, another
reader opened that export and sent `DISC`. After a rollback, the first one reconnected, and read the older data without an error.

**Cause.** The unlock kept the current record of rule B11, but the gateway dropped the marker that said that a reader may return. So the next `DISC`
counted as the last one, and removed the record.

**Fix.** An unlock leaves a current marker alone if the volume has its record, or if that has yet to be added.

**Cost.** None beyond that of the record, which already refused the same peers.

**Test.** `test_idle_reader_is_refused_after_an_unlock_another_reader_and_a_rollback`.
