# An old disk of a clone from release 0.2.0 returned zeros

**Found by** the model that listed the known bugs, from [clone-completeness.md](clone-completeness.md).

**How it showed.** In the simulator, the control log is rewritten without `has_copied_parent`, and a member returns with
a disk from before the copy of the parent. Its store position normally reveals it. If that had passed the recorded one, the
member was accepted, and returned zeros once its partner failed.

**Cause.** Only that flag made a member look for the evidence of the parent's blocks.

**Fix.** A member also looks for it if its own stored view has named a parent and it has never received a fill. The copy's
record remembers that, because a replaced member stores a later view before it rejoins.

**Failed attempt.** The check first applied after a fill too. But the first 0.2.0 release let any later fill replace the
evidence, so an intact copy that had also missed the view of its independence got its whole disk quarantined. The
simulator confirmed that. No program of 0.2.0 was at hand, so its records are forged from a reading of its source.

**Open.** An old disk that had received any fill of that clone, or part of its parent, is still accepted if its store
position does not reveal it. An intact copy can have the same view and progress
(`OldDiskOfAnEarlierReleasesCloneWithAnotherFillReturnsNoZeros`, an expected failure).

**Tests.** `FormerCloneTest.UnrevealedOldDiskOfAnEarlierReleasesCloneReturnsNoZeros`, `FormerCloneTest.IntactMember*` and
`CopyRecordTest.FormerCloneOfEarlierReleaseNeedsNoEvidence`.
