# A retry was told that a snapshot exists, which was then cancelled

**Found by** the model that tested the core, once, after a retried `create_snapshot`.

**Cause.** A pending snapshot's name gave `kAlreadyExists`, although the snapshot could still be cancelled.

**Fix.** It gives a retryable error until the snapshot has been taken.

**Test.** `test_interrupted_snapshot_holds_no_later_write`, whose new assertion failed without the fix.
