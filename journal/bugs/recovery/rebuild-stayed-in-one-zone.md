# A rebuild put both copies into one zone

**Found by** the model that tested outages. A short pause of the third zone had moved temporary buddies into their
primary's zone.

**Cause.** The planner kept any temporary buddy that had space.

**Fix.** It moves the buddy to a stable server of another zone, during the wait and before a full copy. The survivor may
reach no other zone although the leader does, so after three failures the rebuild stays where it is.

**Tests.** `PlannerTest.TemporaryBuddyInThePrimarysZoneIsReplaced`, `PlannerTest.RebuildLeavesThePrimarysZone` and
`PlannerTest.RebuildStaysInThePrimarysZoneIfNoPairFormsElsewhere`.
