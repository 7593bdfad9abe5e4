# A drain gave up the only copy that the writer reached

**Found by** the model that tested the operator's tools. A gateway reached only one member of its volumes. A drain, or rebalancing, replaced
that member with another unreachable server, and the guests stalled until the heal.

**Cause.** The planner learned of the writer's paths only if the writer reverted the swap of roles in time. An idle writer never did, and a
busy one lost the race in two of three volumes.

**Fix.** A directive that replaces a complete member makes the proposer probe the writers. If none answers within 0.8 s, the other member
probes them too. If it is reached, it takes the primary's role as after a complaint, and the planner continues as for a reverted swap. If
neither is reached, the move proceeds, because the writer may be dead.

**A target on the leaving copy's host** ([earlier](drain-target-on-the-leaving-host.md)) cannot pair with that copy, so the planner repeated
a swap that the writer reverted. The model that followed the design review's leads saw such drains last for over a minute. After one reverted swap,
the staying member now pairs with the target directly, without its hold-down, and the writer's complaint gives the target the primary's role after the replay. No probe
guards that step: a client has no connection to a server that is not a member, so the target counts as reachable because its host is.

**Cost.** The last step of a move takes one more round trip to an idle writer, and about 2 s more if an attachment's client is dead.

**Tests.** `WriterPathTest.Drain*`, `test_drain_keeps_a_member_that_the_writer_reaches` and
`test_drain_to_the_same_host_ends_while_the_client_misses_the_other_member`.
