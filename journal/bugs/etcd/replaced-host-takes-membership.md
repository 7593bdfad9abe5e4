# A replaced control host took the etcd membership back

**Found by** the model that fixed the removal of a running successor. While the successor was stopped, the replaced host
removed it and joined. The successor then waited, and so did restarted members.

**Cause.** Any launcher could remove a stopped member of its name at another address, because that is how a successor
joins.

**Fix.** The disk tells them apart. A successor has no data, or that of the listed identity. A replaced host has the data
of an identity that is no longer listed. Its launcher stores that finding and exits. It must be stored, because the
successor is not listed between the removal and the addition of each of its rejoins. It must exit, because members with
the old files would otherwise let its launcher join first.

**Wrong guess.** The earlier test held that nothing tells the two apart. It gave the replaced host an empty directory and
the successor the earlier data, which are exactly the steps of a replacement in the other direction. Its replacement
follows the runbook.

**Not fixed.** A replaced host with an emptied directory is a new host to every other process. One that first returns
during its successor's rejoin looks like a member whose own rejoin was interrupted.

**Cost.** A member that moves to another address with an outdated copy of its directory, or a damaged log, must empty it first.

**Tests.** `test_successor_rejoins_while_the_replaced_host_runs`, which failed without the fix, and
`test_member_that_moves_with_its_data_directory_is_no_replaced_host`.
