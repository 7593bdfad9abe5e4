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

A later review found no local fix. An unacknowledged tail cannot be told from an acknowledged one whose buddy has an old
disk, so it must be kept. No fixed reserve holds 4 MiB for each volume. Serving the other blocks meanwhile needs an epoch
that starts with a tail on one member only, which was not attempted.

## Test

`test_volume_serves_reads_after_its_full_buddy_restarts`.
