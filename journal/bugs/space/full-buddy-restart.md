# A full buddy could not rejoin after a restart

## Symptom

The models that tested the store and the record of requests restarted a full buddy. The volume stayed unavailable.

## Cause

The buddy refused every prepare whose tail had data, and the tail held the [refused write](full-buddy-blocks-log.md).

## Fix

A primary that has not restarted drops the tail that it never committed. Any other tail may use half of the
cleaner's reserve. For a larger one, the full member leaves its epoch and proposes its own log.

The first version lacked that last step, so a primary that crashed before it had dropped its tail stayed unavailable.
`FullBuddyTest` showed it.

If both members restart, the shorter log may be that of an old disk, so the longer tail must be stored. Half of the cleaner's
reserve is one segment in a small store, and the volume waited for space. A server's store now keeps 4.5 MiB per copy allocated
for tails, up to 64 MiB. Its file is that much larger, and its file system full that much earlier. No write waits for the allocation.

The cap leaves a wait if the tails of one store exceed 64 MiB plus half of the cleaner's reserve
(`RestartedPairStoresTheTailsOfManyVolumes`, an expected failure). Without it, a store with 10,000 copies would hold 44 GiB for
this case. Rejected without building:

- Dropping the tail sooner than after 1 s only narrows the interval, and lets a briefly full disk end an epoch.
- Storing damage markers on the full member replaces acknowledged blocks by versions that only one disk holds.

The first version did not round the reserve to whole segments. The remainder then admitted writes, and the buddies of two regression tests
never became full.

## Test

`test_volume_serves_reads_after_its_full_buddy_restarts`, and `FullBuddyTest`.
