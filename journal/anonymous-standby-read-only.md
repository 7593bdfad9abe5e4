# An anonymous standby reconnected to a read-only export

## Symptom

The model that tested the clients restarted the destination's gateway after the permit's timeout. QEMU rejected the
reconnect without end.

## Cause

The new session took an earlier claim only if that was older than its own, which had not been granted.

## Fix

A client without a granted claim takes that of a broken anonymous standby.

## Test

`test_standby_stays_writable_after_its_permit_has_expired`.
