# A client that had lost the primary waited for the other copy's hold-down

**Found by** the model that checked the clients' record. The buddy's server had restarted three times, and the guest then lost its path to
the primary. It waited for 19 s, although the returned copy had every block.

**Cause.** The planner skipped the hold-down only if the leader heard no complete member. A client's complaint was no input of the plan.

**Fix.** Once a client has not reached the primary for 0.7 s, which is when `status` calls its volume unavailable, a held-down copy rejoins at once, and
its replay has the priority of an unavailable volume.

**Failed attempt.** At first any complaint counted. A client also complains about a backlog, as after a failed rejoin on a slow link, and the
next rejoin then skipped its hold-down and lengthened that stall. `LowBandwidthTest.FailoverAndFailedRejoinFitTheStallBound` failed in 4 of its 12 runs. With
only an unreachable primary counting, it passed all 60 runs of 30 seeds.

**Rejected.** Such a client does not end the wait for an absent copy. An overloaded primary causes the same complaints, and full copies at
the highest priority would feed that overload.

**Cost.** A flapping server gets those volumes back early.

**Test.** `test_client_that_loses_the_primary_does_not_wait_for_a_hold_down`.
