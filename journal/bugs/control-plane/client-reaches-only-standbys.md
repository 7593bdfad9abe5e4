# A client that reached only the standbys did not find a new pair

**Found by** the models that developed the simulator.

**Cause.** Only the leader sent routes. A client could follow a failover through a former member, but not once both were gone.

**Fix.** A client refreshes a route whose primary has been unreachable for 2 s. Without a leader, it asks the standbys for such
routes every 0.5 s. Epochs order the answers, as they do those of a deposed leader. Names and deletions still need the leader.

**Rejected.** Standbys that push every change would triple the routes that a zone outage sends.

**Test.** `UnreachableLeaderTest.ClientFindsAPairWithoutAFormerMember`, which was an expected failure.
