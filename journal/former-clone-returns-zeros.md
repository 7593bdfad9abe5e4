# An old disk of a clone from release 0.2.0 returned zeros

**Found by** the model that listed the known bugs, from [clone-completeness.md](clone-completeness.md).

**How it showed.** In the simulator, the control log is rewritten without `has_copied_parent`, and a member returns with
a disk from before the copy of the parent. Its store position normally reveals it. If that had passed the recorded one, the
member was accepted, and returned zeros once its partner failed.

**Cause.** Only that flag made a member look for the evidence of the parent's blocks.

**Fix.** A member also looks for it if its own stored view has named a parent, as a restore already did. The copy's record
remembers that, because a replaced member stores a later view before it rejoins.

**Cost, and why this was first rejected.** An intact copy that missed the view of its independence under the first 0.2.0 release, and
whose last fill under that release was another one, looks the same. Its disk is now quarantined and rebuilt. The first attempt
preferred the risk of zeros to that. No program of 0.2.0 was at hand, so only the simulator has tested this.

**Tests.** `FormerCloneTest.UnrevealedOldDiskOfAnEarlierReleasesCloneReturnsNoZeros` and
`IntactMemberThatMissedAnEarlierReleasesLastViewIsKept`.
