# A new NBD client cannot open a healthy volume without the control plane

**Found by** the model that compared the promises with the documents. The bug is open, and no safe fix exists beside forced deletions.

**Cause.** Only the controller resolves a name, even if the gateway has that volume open.

**Attempt.** The seeded bug `name_is_resolved_from_cache` is the obvious fix: it uses the open volume, and still asks the primary for a claim.
`MigrationTest.NewGuestOfAGatewayThatMissedADeletionDoesNotOpenTheDeletedVolume` then fails, because the new guest opens a deleted volume.

**Why no fix is safe.** `volume delete --force` must succeed while both members are unreachable, and the name is then free. A gateway and
a pair that are cut off during that deletion receive exactly what they receive when the controllers are dead. Opening the
volume in one case opens the deleted one in the other, and its acknowledged writes are then discarded. A read-only export would return
the wrong volume's data. A lease on the name would cover only outages shorter than the lease, and delay every such deletion by as much.

**Test.** `test_new_client_opens_a_healthy_volume_without_the_control_plane` is the expected failure.
