# A copy tried unreachable candidates in a cycle

**Found by** the model that tested outages. Each of 30 servers reached only the other server of its rack. Volumes stalled
for over 5 s, and some until the fault ended.

**Cause.** A server has links only to its partners, so every other candidate cost a grant and a connect timeout, and its own
rack ranked last. A failure was forgotten after 5 s, so a longer round started again.

**Fix.** When a member with silent links needs a candidate to which it has no link, `CandidateProbes` has it connect to all
live disks at once. Its next report lists the unreachable ones. The original script's stalls are now 2.0 to 2.2 s, which is
the wait for a silence that may be congestion.

**Left.** Above 256 disks a partition would open too many connections, so candidates are still tried in turn.
`PartialPartitionTest.MemberFindsItsOnlyCandidateAmong300Servers` is the expected failure.

**Test.** `PartialPartitionTest.MemberFindsItsOnlyCandidateInItsOwnRack`.
