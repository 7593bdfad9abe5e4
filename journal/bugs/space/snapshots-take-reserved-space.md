# Snapshots took the space of other volumes

## Symptom

Known from [the experiments on snapshot space](../../decisions/snapshot-space.md), and reproduced on real processes: after guests with
snapshots had overwritten everything, a volume without snapshots got `ENOSPC`.

## Cause

Nothing stopped snapshots from growing beyond their headroom.

## Fix

Without [spare space](temporary-buddy-takes-reserved-space.md), only the volumes whose snapshots have used up their
headroom get `ENOSPC`. The store merges eagerly meanwhile, so that replaced blocks do not count as held.

The first version held such a write for 3 s. The client complained after 2 s, the members swapped roles, and the write
never ended. The test had accepted a timeout, so the model that tested the core found it
(`test_write_is_answered_when_snapshots_have_used_the_spare_space`). The write now fails after 1 s.

## Test

`test_snapshots_leave_the_space_of_other_volumes`.
