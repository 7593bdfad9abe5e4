# A full buddy could not rejoin after a restart

## Symptom

The models that tested the store and the record of requests restarted a full buddy. The volume stayed unavailable.

## Cause

The buddy refused every prepare whose tail had data, and the tail held the [refused write](full-buddy-blocks-log.md).

## Fix

A primary that has not restarted drops the tail that it never committed. Any other tail may use half of the
cleaner's reserve. For a larger one, the full member leaves its epoch and proposes its own log.

The first version lacked that last step, so a primary that crashed before it had dropped its tail stayed unavailable.
`FullBuddyTest` showed it. If both members restart, the volume still waits for space, because the shorter log may be that
of an old disk. That test skips these cases as a known bug.

## Test

`test_volume_serves_reads_after_its_full_buddy_restarts`.
