# A restart on a full XFS lost the store's reserves

## Symptom

The model that tested the core restarted a server whose XFS was full. Every trim then failed with `ENOSPC`. With a
fragmented store and three restarts, the log stopped, and reads got no reply. ext4 passed.

## Cause

The segment pool finds its reserves by allocating each free segment again. XFS reserves the whole length of an
`fallocate` first, so it refuses that for an allocated range too. The pool took every segment for a hole, admitted no
zeroing, and could give the log a real hole.

## Fix

When an allocation lacks space, `DirectFile` reads the range's extents with `FIEMAP`, and succeeds if unshared extents
cover it. The pool is unchanged. The `ioctl` runs on the event loop, but only after a refused allocation.

## Test

`test_trim_succeeds_after_restarts_on_a_full_xfs`.
