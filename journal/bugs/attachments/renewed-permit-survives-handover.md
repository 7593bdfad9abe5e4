# A repeated permit survived its handover

**Found by** the model that tested the clients. After two `allow-handover` commands and the destination's first write, a
second VM could fence the migrated guest.

**Cause.** Each permit had its own range of claims, and a standby's write voided only those up to its own.

**Fix.** While the holder is connected, a repeat extends the permit, even an expired one. A repeat during the holder's
absence is a new permit, which the earlier standby's write revokes if the holder has returned.

The first fix made a repeat after an expiry a new permit. It survived if the source left before the destination wrote,
because the primary asked at that write what was known only at the repeat: whether the source was still there.

**Failed attempt.** Doing so without a connected holder broke a second migration of a destination that had not written
yet (`MigrationTest`).

**Test.** `test_handover_uses_up_a_renewed_permit`. Both cases failed without the fix, and
`test_handover_uses_up_a_permit_that_replaced_an_expired_one` failed with the first.

**An early permit for the next migration** has no fix. "Permit, open, permit, write, open, write" is that case, and also the
reported bug with a script's retry, so the last write cannot succeed in one and fail in the other. Its expected-failure
test demanded the second writer. `test_renewed_permit_admits_no_client_after_its_handover` replaces it, and checks the refusal
and that a permit after the handover works.
