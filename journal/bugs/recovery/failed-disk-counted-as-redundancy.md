# Writes on a failed temporary buddy kept one copy

**Found by** the model that tested the core. Nothing was copied until the wait for the first buddy ended.

**Cause.** The planner, the releases and the status each computed redundancy from the records, which include failed
disks.

**Fix.** `IntactCopies` answers for all of them. One release still counts a failed disk: a move's target must go before
a vouched member replaces its partner, because it may lack blocks after a false vouch.

**Tests.** `tests/test_server_removal.py::test_writes_on_a_failed_temporary_buddy_are_copied_during_the_wait` and
`PlannerTest.CopyOnFailedDiskAllowsNoRelease`.
