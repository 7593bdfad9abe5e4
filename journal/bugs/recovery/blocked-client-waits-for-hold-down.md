# A client that had lost the primary waited for the other copy's hold-down

**Found by** the model that checked the clients' record. The buddy's server had restarted three times, and the guest then lost its path to
the primary. It waited for 19 s, although the returned copy had every block.

**Cause.** The planner skipped the hold-down only if the leader heard no complete member. A client's complaint was no input of the plan.

**Fix.** While a client has been blocked for 0.7 s, which is when `status` calls its volume unavailable, a held-down copy rejoins at once, and
its replay has the priority of an unavailable volume.

**Rejected.** Such a client does not end the wait for an absent copy. An overloaded primary causes the same complaints, and full copies at
the highest priority would feed that overload.

**Cost.** A flapping server gets those volumes back early.

**Test.** `test_client_that_loses_the_primary_does_not_wait_for_a_hold_down`.
