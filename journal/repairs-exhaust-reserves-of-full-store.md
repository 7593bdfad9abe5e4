# Repairs exhaust the reserves of a full store

## Symptom

The model that tested the core filled a primary's file system, corrupted 128 MiB of a volume there, and read it. Deleting
another volume then freed nothing on that disk, and its volumes accepted no write, also after a restart.

## Cause

From the code: `BlockRepairer` calls `Store::repair_block` without `can_write`. Its batches take the space that is reserved
for a checkpoint, and only a checkpoint frees segments.

## Fix

None yet.

## Test

`test_deletion_frees_space_after_repairs_on_a_full_disk`, expected to fail.
