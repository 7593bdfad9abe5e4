# A drain's copy restarted from block 0

## Symptom

The model that tested the core restarted a member of a draining volume at 46 of 64 MiB. The drain copied 108 to 112 MiB.

## Cause

A non-member's gap ends at `start_sequence`, which every configuration raises. The target resumes only a fill with the range
of its stored progress.

## Fix

A commit records the previous `start_sequence` in each unfinished pre-copy (`Copy::precopy_through`). Fills to that copy end
there until it is covered, even if the copy has become a member, and a further fill brings the rest. The value is derived
from the existing log entries, and is a new field of the control snapshot.

Rejected without building:

- A hint in the planner's memory would not survive a change of the leader.
- The target could report its stored range, but its first report follows a new leader's first order by seconds.

## Test

`test_drain_keeps_its_progress_when_a_member_restarts`, and `SnapshotKeepsTheEndOfAnUnfinishedPrecopy`.

## A target that no member reaches

The same model read that a drain keeps its target for as long as the leader hears it. After four consecutive failures, which
is about a minute of stalled fills, a drain now chooses a disk that has not failed, and a rebalancing move ends. Without
another candidate, the target and its progress stay. Test: `DrainReplacesTargetsThatNoFillReaches`.
