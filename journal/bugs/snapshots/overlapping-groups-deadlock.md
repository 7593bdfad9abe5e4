# Overlapping groups of snapshots stayed pending for ever

**Found by** two concurrent `snapshot create` commands per VM on real processes, each with a random first volume, under kills and
partitions. In the second run, the snapshots of eight of twelve volumes were still pending after 150 s. No data was wrong.

A group's other snapshots are committed only after its first is published, and a snapshot is published only when no snapshot up to
its sequence is uncommitted. That allowed two cycles. The simulated groups had all used the same first volume, which allows neither.

**First cause.** A primary reports only its newest overdue group. After a failover or an outage of the leader, several become overdue
together. Volumes X and Y then each reported a group whose first snapshot, on the other volume, waited for an older group that nobody reported.

**Second cause.** Two groups could name the same holds, and one snapshot entry could serve both. Each first snapshot then waited
for the other group's commit on its volume. That needs no fault.

**Fix.** A report covers every uncommitted snapshot up to the named one, and the leader decides the oldest whose outcome is known. An
entry serves at most one group. It ends that group's hold, so a group can only wait for one of an earlier instant, and the oldest waits for none.

| rejected | why |
| --- | --- |
| Report the oldest group | It ends the cycle, but a group that waits for a silent cell would keep later ones from being deleted |
| Commit the others as soon as the first is committed | A restore of the first volume's cell could then lose that commit, and keep a part of the group |

**Tests.** `SnapshotGroupTest.OverdueGroupIsDecidedBeforeTheLaterOnesThatWaitForIt` and
`SnapshotGroupTest.GroupsUnderTheSameHoldsDoNotWaitForEachOther`. `SnapshotGroupScheduleTest` now varies the first volume.
