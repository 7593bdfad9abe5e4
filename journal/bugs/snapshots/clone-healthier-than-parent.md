# A healthy clone that cannot be read

A model that reviewed the status found a clone `healthy` while its parent was unreachable. `volume show` also gave no
progress of the clone's copy.

**Cause.** Only the clone's own pair was assessed, and the recovery plan was described only for volumes that were not healthy.

**Fix.** A clone takes the state of a parent that it has not copied, if that is worse. Its plan is always described.
The remaining bytes are still those of the whole parent, because no server reports the size of one snapshot.

**Tests.** `test_clone_is_no_healthier_than_the_parent_that_it_reads`.
