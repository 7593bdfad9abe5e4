# An anonymous source's reconnect used up a migration's permit

## Symptom

The model that tested the clients restarted the source's gateway during a migration. The destination's writes then got
`EPERM`.

## Cause

The [reconnect's new session](anonymous-writer-reconnect.md) got a standby's claim, so its first write was a takeover.

## Fix

A client that may be a broken last writer gets an ordinary claim, with an owner number below the permit's.

## Test

`test_standby_survives_a_reconnect_of_the_holder`.
