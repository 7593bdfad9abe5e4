# The time to heal is too high at first

A model that worked on recovery noted it. In one run here, a copy that took 10.5 s was estimated at up to 12.9 s.

**Cause.** A flow's rate averaged over the intervals before its first report, in which it seemed to send nothing.

**Fix.** The average begins after that report. Until it has enough intervals, the estimate assumes the budget.

**Tests.** `PlannerTest.TimeToHealIgnoresTheStartOfAFlow`.
