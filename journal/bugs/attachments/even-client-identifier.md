# An attach with an even client identifier rolled the volume back

## Symptom

The model that tested bad input attached with its own native client and an even identifier. The volume returned to the
snapshot at half that number.

## Cause

An even holder denotes a rollback. The library generates only odd identifiers, but no server checked that.

## Fix

The primary refuses every change of the attachment by an even identifier as an invalid request.

## Rejected attempts

The first version closed the channel at its hello. That gave no reason, and put the check far from the encoding that
needs it.

## Test

`AttachFenceTest.AttachOfAnEvenClientStartsNoRollback`.
