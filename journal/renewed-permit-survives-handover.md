# A repeated permit survived its handover

**Found by** the model that tested the clients. After two `allow-handover` commands and the destination's first write, a
second VM could fence the migrated guest.

**Cause.** Each permit had its own range of claims, and a standby's write voided only those up to its own.

**Fix.** While the holder is connected, a repeat extends the permit. After an expiry it is a new one, which the earlier
standby's write revokes.

**Failed attempt.** Doing so without a connected holder broke a second migration of a destination that had not written
yet (`MigrationTest`).

**Test.** `test_handover_uses_up_a_renewed_permit`. Both cases failed without the fix.
