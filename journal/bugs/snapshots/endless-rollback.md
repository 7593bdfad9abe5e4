# A rollback that needed lost data prevented the deletion of its volume

## Symptom

The model that tested the core rolled back a clone whose parent was lost. No command could delete the clone afterwards.

## Cause

A rollback forbade deleting snapshots, snapshots forbade deleting the volume, and only the primary ends a rollback.

## Fix

A forced deletion of the volume also deletes the rollback's target. Deleting the target alone stays forbidden, because a
scheduled cleanup could then leave a volume partly rolled back.

## Test

`test_volume_can_be_deleted_if_its_rollback_needs_lost_data`.
