# An old disk of a clone from release 0.2.0 returns zeros

**Found by** the model that listed the known bugs, from [clone-completeness.md](clone-completeness.md). **Open.**

**How it shows.** In the simulator, the control log is rewritten without `has_copied_parent`, and a member returns with
a disk from before the copy of the parent. Its store position normally reveals it. If that has passed the recorded one, the
member is accepted, and returns zeros once its partner fails. With the flag, the same steps return the data.

**Why it is not fixed.** Only the copy's own stored view tells that it was a dependent clone, and an intact copy that
missed a view and then received a replay looks the same. A check would catch only a copy without any other fill, and a
mistake in it would quarantine intact disks during an upgrade. No program of 0.2.0 was at hand to test that.

**Test.** `FormerCloneTest.UnrevealedOldDiskOfAnEarlierReleasesCloneReturnsNoZeros`, an expected failure.
