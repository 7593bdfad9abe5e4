# Repairs exhaust the reserves of a full store

## Symptom

The model that tested the core filled a primary's file system, corrupted 128 MiB of a volume there, and read it. Deleting
another volume then freed nothing on that disk, and its volumes accepted no write, also after a restart.

## Cause

From the code: `BlockRepairer` calls `Store::repair_block` without `can_write`. Its batches take the space that is reserved
for a checkpoint, and only a checkpoint frees segments.

## Fix

A repair needs `Store::can_repair_block`, which leaves the reserves. A refused block waits up to 250 ms for an allocation or the
cleaner, unless the disk is full. The read then gets the fetched data, and the block is recorded as damaged. Its sources count as
unanswered, so the controller keeps them. The cost is that a full file system delays the repair until it has space.

Rejected without building: `can_write` also refuses during a burst or a checkpoint, so a busy disk would leave blocks unrepaired.
`can_use_reserve` would give repairs the space of the partners' tails.

Fills, prepares and repaired tails already had their admission. A saved tail is another file, which cannot take allocated space.

## Tests

`test_deletion_frees_space_after_repairs_on_a_full_disk`, `test_unstored_repairs_finish_once_there_is_space` and
`FullFileSystemTest.RepairsLeaveSpaceForDeletion`.
