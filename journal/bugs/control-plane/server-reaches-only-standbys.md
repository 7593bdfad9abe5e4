# A server that reached only the standbys got no failover

**Found by** the models that developed the simulator, which left it open. If a volume's surviving member reached the standbys
but not the leader, the volume stalled until that cut ended.

**Cause.** A standby took over only if it heard 25% more disks than the leader.

**Fix.** A heartbeat tells when a server lacks the leader while one of its pairs is stalled. One more disk than the leader
hears then suffices. That also covers a [large report](../replication/large-packet-drop-strands-guest.md) that blocks one connection.

**Rejected.** Forwarding reports through a standby needs a second kind of session. A takeover at equal counts would
alternate between two controllers that each miss one server, so that case still waits.

**Tests.** `PartialPartitionTest.SurvivorThatReachesOnlyTheStandbysGetsAFailover` and
`TakeoverPolicyTest.ReplacesALeaderThatMissesOneDiskOnlyForAReportAndOnlyOnce`.
