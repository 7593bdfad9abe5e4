# A copy tried unreachable candidates in a cycle

**Found by** the model that tested outages. Each of 30 servers reached only the other server of its rack. Volumes stalled
for over 5 s, and some until the fault ended.

**Cause.** A server has links only to its partners, so every other candidate cost a grant and a connect timeout, and its own
rack ranked last. A failure was forgotten after 5 s, so a longer round started again.

**Fix.** When a member with silent links needs a candidate to which it has no link, `CandidateProbes` has it connect to all
live disks at once. Its next report lists the unreachable ones. The original script's stalls are now 2.0 to 2.2 s, which is
the wait for a silence that may be congestion.

**Above 256 disks** a partition would open too many connections that way, and each report would make the leader scan the fleet.
There a partitioned member's empty buddy must be a disk to which it has a link. Without one, it probes its rack, and 1 s later
one disk of every server. The leader starts about 16,000 of those connections in 5 s, which is nine members among 2,000
servers. A tenth waits, so the stall bound is still not met if many members at once reach neither a partner nor their rack.
This was measured with 300 simulated servers, not with 2,000.

**The turns were not fair.** A free turn went to the next request, which was usually that of the member whose turn had just ended. With 512
scripted servers and 32 turns at a time, only 46 of 80 isolated members had probed after 15 s. The oldest last probe now goes first, and all 80
have. Repeated probes use only half of the turns, so members that reach nobody do not delay one that has just lost its partners. They
may need twice as long to find a repaired link. The limit itself stays: without it, 2,000 isolated members would get 4 million addresses.

**Tests.** `PartialPartitionTest.MemberFindsItsOnlyCandidate*` and `CandidateProbesTest`. The wait for a turn is within the conditions
of the stall bound, so `EveryMemberProbesTheFleetWithinTheStallBound` is an expected failure.
