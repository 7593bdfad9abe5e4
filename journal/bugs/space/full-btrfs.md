# A deletion freed nothing on a full btrfs

## Symptom

The model that tested the store filled a btrfs. Deleting a volume freed nothing, and the server could not restart.

## Cause

The reserves are allocated ranges of the file. With copy-on-write, a second write to one needs new space.

## Fix

A new store file gets the attribute that disables copy-on-write. btrfs cannot change it for a file with data, so an
existing store keeps the bug until its server is drained and emptied.

## Test

`test_deletion_frees_space_on_a_full_file_system`.
