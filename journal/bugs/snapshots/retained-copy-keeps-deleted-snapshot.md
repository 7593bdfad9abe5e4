# A full retained copy kept a deleted snapshot

## Symptom

The model that tested the core filled a member with a snapshot's blocks. The member was replaced, and deleting the
snapshot freed nothing on it.

## Cause

Only members get views. Another copy learned of a deletion from a prepare or a fill, and a full disk gets neither.

## Fix

The leader sends the view to a verified non-member whose disk is full: when the volume changes, when the disk becomes
full, and when its session starts. A displaced member already got such a view.

The first design was a new message with only the snapshots' sequences, which left the stored view alone. It was dropped
before it ran. A restore reads from the stored view which snapshots a copy has deleted, so it would have revived a
snapshot on a copy that lacks its blocks.

## Test

`test_snapshot_deletion_frees_a_full_retained_copy`.
