# A volume counted as healthy while its client reached neither member

**Found by** the model that listed the known bugs.

**Cause.** The leader learned of a client's stall only from a member, and a client can complain only to a member that it reaches.

**Fix.** An attached writer whose request has waited for 2 s with both links blocked tells the leader every second, in one message for
many volumes. The volume is then unavailable. No decision uses the report, so a client key gains no power over a pair.

**Limits.** A client without an attach generation sends no report, because an operator's host need not reach the servers. That also
omits readers and first attaches. The pending detach of a writer is reported even if its guest has moved. Selecting by the request's
operation in `VolumeSession` would correct both. A gateway that reaches no controller either shows as `gateways_down`.

**The wait** has no bound, although the client reaches other servers. Only a complete copy serves, so a failover cannot help, and the
stall bound does not apply. A drain of one member ends it with a full copy. Starting that copy on the client's report was rejected without
building: one host with a broken route would cause a full copy of each of its volumes.

**Tests.** `test_volume_is_not_healthy_while_its_client_reaches_neither_member` and
`PartialPartitionTest.DrainEndsTheWaitOfAHolderThatReachesNeitherMember`.
