# Rollbacks filled the stores and never finished

## Symptom

The model that tested the store ran eight rollbacks at once. The stores filled up, and no snapshot could be deleted.

## Cause

Later snapshots keep the blocks that a rollback overwrites, and nothing reserved space for that.

## Fix

The pass that verifies the snapshot also counts the bytes. The controller reserves them or refuses the rollback before
its first write. Its own estimate of the held bytes lags, and the volume's size would refuse too much. Snapshots other
than the target can now be deleted during a rollback.

## Test

`test_concurrent_rollbacks_finish_or_are_refused`.
