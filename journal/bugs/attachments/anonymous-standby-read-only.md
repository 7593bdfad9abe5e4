# An anonymous standby reconnected to a read-only export

## Symptom

The model that tested the clients restarted the destination's gateway after the permit's timeout. QEMU rejected the
reconnect without end.

## Cause

The new session took an earlier claim only if that was older than its own, which had not been granted.

## Fix

It is refused with the reason, so QEMU gives up after its `reconnect-delay`. It still cannot continue.

## Failed attempts and wrong guesses

Giving it the broken standby's claim let any anonymous client fence the running holder after a failed migration, as the
model that tested the gateway showed. The two connections are identical.

## Test

`test_standby_stays_writable_after_its_permit_has_expired` is an expected failure without a tag.
`test_second_guest_is_read_only_after_a_failed_migration` covers the refusal.
