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

## Still open

The end-to-end test failed in 1 of 30 runs with six clusters on four cores, and in none of 88 runs on all cores at a load average of 50.
Two of 150 volumes stalled until the fault ended. About 1.5 s after the cut, their inside member failed to pair with an outside server, and
13 ms later paired with an inside one. That was 1.4 s before the takeover. So the wait for evidence of the holder's path had ended or did not apply.

The cause is unknown. None of these guesses reproduced it in the simulator:

- A long adaptive timeout lets a write from before the cut count as evidence. Tried with pauses of up to 1.3 s before the cut.
- Small packets make the holder's path count as active. Tried with a read between 0 and 1.8 s after the cut.
- The member replaces a partner whose link still carries small packets, which needs no evidence. Tried with 54 combinations of role, timing and seed.
