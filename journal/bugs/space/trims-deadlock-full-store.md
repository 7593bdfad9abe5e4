# Single-block trims deadlocked a store on a full file system

The model that tested the store found it.

## Symptom

Two servers on ext4 took random writes until `ENOSPC` and restarted. After one to three thousand single-block zeroings, all
requests hung, and a deletion did not help. That happened in 3 of 5 runs, and in 0 of 6 with release 8582790.

## Cause

A checkpoint that refilled the pool cleared `is_file_system_full`. Only a failed allocation sets it again, and the pool
attempted none until its retry timer fired, up to a second later. Meanwhile the store acted as if it had space: it started no
early checkpoint and deferred no batch. A trace showed the log taking six of the seven ready segments between two checkpoints.
The second one then waited for space forever. The release has the same interval, but its batches without data are smaller.

The new test found a second bug. A store that restarted with less than its minimum reserve ready refused every zeroing from
then on, even after the next checkpoint had freed that space. The release does not have this one.

## Fix

- The retry timer delays allocations only while the file system counts as full.
- After a restart, the allowance for tombstones is granted as soon as more than the minimum reserve is ready.

A store whose allocations succeed reaches neither change.

## Wrong guesses

- The first guess was that batches are deferred too late, and that a pass plans at least one segment of moves. Both are
  unchanged. While the file system counted as full, no checkpoint in the trace ended below two ready segments.
- The first test passed without the fix. Its store was so small that a regular checkpoint was due before the log had taken
  the ready segments.
- [Growing client records](../../decisions/store-reserves.md#open) have another cause: they are live, so no checkpoint frees them.

## Test

`FullFileSystemTest.SingleBlockTrimsLeaveSpaceForDeletion`. Without the fixes the log stopped in 4 of 15 seeds. With only the
first, 30 of 100 seeds refused their first trim. With both, 100 of 100 pass.
