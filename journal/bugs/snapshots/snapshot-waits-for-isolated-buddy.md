# `snapshot create` timed out while the buddy reached no controller

**Found by** the model that tested snapshots.

**Cause.** A name is published once both members have stored it, so that it survives a restore with one old disk. Only the
leader sent it, and only a direct report counted, although the pair still served.

**Fix.** After 1 s the primary forwards its view, and passes on the buddy's reply once that is durable. The same releases a
clone's former parent. A delayed view of a controller does not replace a later forwarded one on the disk.

**Tests.** `test_snapshot_is_created_while_the_buddy_reaches_no_controller` and
`SnapshotRestoreTest.NameThatOnlyThePrimaryForwardedSurvivesItsOldDisk`. `SnapshotsWithoutNameKeepTheirBlocks` had used the
bug to keep the names from the buddy, and now begins its restore before they are forwarded.
