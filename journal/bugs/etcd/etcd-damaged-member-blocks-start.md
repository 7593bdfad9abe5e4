# One damaged or read-only etcd member kept the other two from starting

## Symptom

The model that tested the contracts zeroed one sector of a database after a power loss, or made the directory
read-only. That member ranked first and exited at every start, and the others waited for it.

## Cause

The launcher checked only the page structure of the database, and did not write to the disk until it had decided to
start.

## Fix

It decodes every key, verifies the control log's checksums and completeness and the Raft snapshot, and writes a
probe file. A member that fails reports no data, so the others start without it.

## Rejected options

Skipping a member that does not come up is unsafe: it may be the only one with a committed entry, and fail for a
reason other than its disk.

## Test

`test_damaged_database_never_starts` and `test_read_only_member_does_not_block_the_others` in
`tests/test_etcd_damage.py`.
