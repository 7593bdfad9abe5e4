# A zone that received no large packets kept volumes from their guests

**Found by** the model that tested outages. The control leader's zone stopped receiving packets above 1,500 bytes. Busy
guests stalled until the fault ended.

**Cause.** A large report blocked an outside server's connection to the leader, with its heartbeats. The leader then gave
the grants to the inside members at once, and these paired with each other. A standby took over about 2 s later, but no
member could reach the replaced copies any more, so no complaint could have helped.

**Fix.** The [evidence of the holder's path](buddy-takes-volume-from-holder.md) is a frame of at least a block, so the
inside members now wait for longer than the takeover needs. The original script's longest stall is 3.3 s.

**Tests.** `test_guests_write_while_the_zone_of_the_leader_receives_no_large_packets` and
`PartialPartitionTest.MemberThatReceivesNoLargePacketsLeavesTheFailoverToItsPartner`.
