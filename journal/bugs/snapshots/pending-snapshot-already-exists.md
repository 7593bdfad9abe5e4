# A retry was told that a snapshot exists, which was then cancelled

**Found by** the model that tested the core, once, after a retried `create_snapshot`.

**Cause.** A pending snapshot's name gave `kAlreadyExists`, although the snapshot could still be cancelled.

**Fix.** It gives a retryable error until both members have stored the snapshot. The first fix covered only the time until
it was taken, and another testing model then could not open a snapshot that already existed
(`test_snapshot_is_created_while_the_buddy_reaches_no_controller`).

**Test.** `test_interrupted_snapshot_holds_no_later_write`, whose new assertion failed without the fix.
