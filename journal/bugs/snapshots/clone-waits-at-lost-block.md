# A clone never became independent if its parent had lost a block

**Found by** the model that listed the known bugs, in the documentation.

**Cause.** A fill from a parent stopped at any damaged block, because an independent clone cannot repair a marker from its
parent. It did not ask whether the block could still be repaired at all.

**Fix.** The source asks every other copy of the parent. If each answers that its block is corrupt or absent, the pair is complete
and no copy is unverified, the fill sends a marker. The clone's reads of that block fail, as the parent's do.

**The wait that stays.** While a copy is absent or has a read error, the block may still exist. A marker would be final, and the
snapshot could then be deleted, so any timeout can lose confirmed data. The clone serves during the wait, and its state now
names the parent's damaged blocks, whose remedy names the server.

**Tests.** `DamageWaitTest.ClonePassesABlockThatNoCopyOfItsParentHolds`, and for the wait `CloneWaitsForAnAbsentCopyOfItsParentsBlock`
and `CloneCopiesABlockAfterItsReadErrorsHaveEnded`.
