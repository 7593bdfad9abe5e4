# A standby's delayed attach fenced the holder

**Found by** the simulator's lineage workload, whose checker was then changed to accept it. A partition delayed a library
attach past its permit. It became an ordinary attach, and fenced the holder that was still cut off.

**Cause.** The primary judged an attach by its arrival, and its caller by the call.

**Fix.** An attach carries its age, including the lookup. If it began before an unused permit expired and the volume has
a silent holder, it fails with `kTimeout`. The checker's exemption is removed.

A flag from the client that issued the permit was not built, because an operator's command usually issues it.

**Cost.** A new primary takes its own start as the time of the expiry. So after an unused permit, an ordinary attach that
spans a failover fails once if the holder is dead.

**Tests.** `LiveHolderTest.StandbyWhoseAttachIsDelayedPastItsPermitDoesNotFenceTheHolder`, formerly an expected failure, and
`AttachFenceTest.OnlyAnAttachThatBeganAfterThePermitFencesAnAbsentHolder`.
