# Of two concurrent relative resizes, one growth was lost

## Symptom

A model that tested the commands ran two `volume resize --size +N` at once. Both succeeded, and the volume grew once.

## Cause

The command read the size, added to it, and sent the sum.

## Fix

The command sends the growth, and the leader adds it. The request's record keeps a duplicate from adding it again.

## Test

`test_concurrent_relative_resizes_add_up` in `tests/test_delayed_changes.py`, which fails on the previous release, and
`DelayedRequestTest.EachRelativeResizeAddsItsGrowthOnce`.
