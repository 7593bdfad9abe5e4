# A hung primary with an incomplete buddy stalled for 10 s

**Found by** the model that tested outages. The volume was reported as `degraded` meanwhile.

**Cause.** An incomplete member never replaced a complete partner in a bad condition, on the assumption that it recovers
sooner than a fill finishes. The first guess was the planner's choice of a survivor, but no plan replaces the only
complete member.

**Fix.** A hung partner is replaced if the reachable copies cover the history. The volume is `unavailable` while its
only complete disk hangs.

**Tests.** `RegressionTest.RetainedCopyReplacesHungPrimaryDuringAGap` and
`RegressionTest.VolumeIsUnavailableWhileItsOnlyCompleteDiskHangs`.
