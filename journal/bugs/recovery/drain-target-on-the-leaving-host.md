# A drain to the leaving copy's host never ended

**Found by** seed 730764 with `--hold-faults` at e7cc0e98, one of 1,000. The pre-copy of a `volume move` had finished, and no step followed for ten minutes.

**Cause.** If the staying member has [lost the primary's role](drain-swaps-roles-without-end.md), the leaving primary first pairs with the target. A target only has to be on
another host than the staying member, so it may share the leaving copy's. The leader then refused that directive each time. A cut that had nothing to do with the client had
made the staying member count as demoted.

**Fix.** With such a target, the planner repeats the ordinary swap of the roles.

Choosing another target was rejected without building: after a wrong guess about the client, it costs a second full copy and overrides `--to`.

**Limit.** While the client really cannot reach the staying member, such a drain repeats the swap, and may end only when that link returns.

**Test.** `PlannerTest.DrainRepeatsTheSwapIfItsTargetIsOnTheHostOfThePrimary`.
