# A rebalancing move swapped the roles without end

**Found by** the model that tested the core.

**Symptom.** A gateway did not reach the member that was to stay. After 170 s, volumes still had three copies, and had swapped roles about 50 times.

**Cause.** The move made that member the primary, and the client's complaint reverted that. Only drains reacted to such a demotion.

**Fix.** The move ends, and the volume is not rebalanced for `server_wait_seconds`. A drain's detour through the target was not reused, because a
move is optional.

**Test.** `PlannerTest.RebalancingMoveIsPostponedIfAFailoverRevertsItsSwap`.
