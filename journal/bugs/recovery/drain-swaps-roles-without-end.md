# A drain swapped the roles without end

**Found by** the model that tested the core. The gateway could not reach the buddy, and the primary was drained under load. After
100 s the drain of 64 MiB had sent 186 MiB and was unfinished.

**Cause.** A move makes the surviving member the primary, and then fills the target's gap. The client's complaint swapped the roles
back before that fill ended.

**Fix.** Once a failover has reverted the swap, the drained primary replaces the survivor with the target. The target then becomes
the primary, and the survivor's retained copy replaces the drained one by a replay. If the target loses the role too, another
target follows. The original case takes 14 s including its setup, and its longest stall is unchanged at 0.8 s.

Rejected without building: replacing the drained member directly after the swap. The only complete member would be one that the
client does not reach, until the replay ends.

**Limit.** A rebalancing move has a fixed target, and still repeats the swap after each hold-down while the client is cut off.

**Tests.** `PlannerTest.DrainMakesItsTargetThePrimaryIfTheSurvivorLosesThatRole` and
`DrainChoosesAnotherTargetIfTheFirstAlsoLosesThePrimaryRole`.
