# One slow host made a cell of 252 servers open every link

**Found by** the full-fleet run in eight cells, without an injected fault. Each cell had six hosts of 5 cores, each a rack of 42 servers, and
the hosts' own cores tunnelled the network.

**Symptom.** The hypervisor took 45 to 69% of one host. Within 20 s the other hosts of its cell went from 22,000 to 100,000 received segments
per second, and from 40% to 94% busy. The leader got up to 10,000 partner requests per second and refused over 80%. Thousands of volumes were
unavailable, and the storm outlasted its trigger, for 70 s in all.

**Cause.** Up to 256 disks, a member with two silent links chose its empty buddy among all disks, and connected to all of them if it had no link
to the chosen one. No budget applied. Only larger clusters chose among the linked disks first. So the recommended cell size was the worst one.
The logs agree: 8 s into the storm, each server of two other hosts had seen 15 different servers of the slow host as unreachable, and no other.
It has only 16 partners on all hosts together. The other hosts saw each other as unreachable only 4 to 8 s later. The slow
host's own members had opened those links, so the host with the least processor time got the most work.

A wrong guess was that the missing budget mattered most. The 42 members of one rack need 10,500 connections, which fit into it.

## Options

These are single runs of the simulator: 252 servers in six racks, 500 volumes, 500 writes/s, and a leader that hears everyone. The fault lasts 6 s, or 8 s
in the last column. A slow link delivers in batches, 500 ms apart on average. A cell has the new connections between servers, the partner requests and the longest write.

| rule | one rack silent | one rack slow | zones partitioned | every link slow |
| --- | --- | --- | --- | --- |
| Before | 9,172; 1,913; 1.1 s | 10,720; 2,727; 4.2 s | 30,167; 7,707; 2.0 s | 52,611; 15,846; 8.4 s |
| Only the rack first and the budget | 1,021; 2,218; 1.1 s | 6,062; 2,696; 3.5 s | 22,843; 29,916; 6.1 s | 33,058; 16,148; 9.4 s |
| Only the choice among linked disks | 397; 1,846; 1.1 s | 296; 2,541; 2.1 s | 1,227; 7,678; 2.0 s | 42,619; 16,349; 8.6 s |
| Both (chosen) | 200; 1,847; 1.1 s | 98; 2,558; 2.8 s | 771; 7,575; 2.0 s | 25,872; 16,681; 8.9 s |

A rack that pauses for 600 ms of every second opened no connection under any rule, because the leader does not hear it either. The simulator charges no
processor time for a connection, so it shows the amplification, but not the feedback. The last column is outside the conditions of the stall bound.

**Fix.** At every size, a partitioned member takes a disk to which it has a link, and probes only if none of those is usable. A disk that lacks
space now counts as unusable, so that a full partner does not hide the others. The budget of 16,384 connections holds at every size too. Up to
128 disks it covers every member, so they still probe all disks at once. That saves the second which the rack's turn takes, and includes slow disks.

**Cost.** With 129 to 256 disks, members that reach neither a partner nor a nearby server now wait 1 s longer, probe one healthy disk of each server, and take turns:
66 per 5 s among 252 servers. A partitioned member of a smaller cluster may take a linked buddy in its own zone, although it could reach another zone.

## A rack that is one host

The table above gave each server its own host, so each member had a usable partner in its rack. That was not the layout of the run, and commit 3c544e97
was a regression in that layout: the rack has no independent disk, so a partition between the zones made every member wait for a turn. The first probe now
includes four servers of the zone's other racks. These are two seeds with six hosts: new connections; the longest write.

| rule | one rack silent | one rack slow | zones partitioned |
| --- | --- | --- | --- |
| Before | 8,310-8,318; 1.1 s | 8,768-8,921; 3.3-4.4 s | 24,989-25,050; 2.0 s |
| 3c544e97 | 159-170; 1.1 s | 4,256-4,390; 2.8-3.0 s | 12,610-12,815; 6.0-6.1 s |
| With the sample of the zone (chosen) | 330-338; 1.1 s | 5,351-5,772; 3.8 s | 935-993; 2.0 s |

## Real processes

`benchmarks/reference rehearse --servers-per-host 42` ran 6,000 volumes and 8,000 requests/s on a tmpfs, on 14 cores of a shared machine that was 68 to 84% busy in
the second pair of runs. One host had one core, and was paused for 50 to 180 ms at a time, 60% of 20 s. The builds alternated. "After" is 3c544e97.

| | connections opened by the servers in 36 s | reconfigurations | longest stall, s |
| --- | --- | --- | --- |
| Before | 1,701; 1,403; 1,625 | 2,780; 2,649; 1,785 | 3.9; 8.9; 14.8 |
| After | 340; 1,388; 100 | 1,675; 2,915; 1,817 | 4.4; 21.7; 2.7 |
| Before and after, with 12,000 requests/s and the other hosts on 7 cores, which saturated them | 3,945 and 2,856 | 3,043 and 2,769 | 16.9 and 18.9 |

Neither build showed the storm, so these runs do not prove that it is gone. The stalls vary too much to compare. In the run with 21.7 s, the median write
still took 139 ms after the pauses. The cause was not established. No run had a wrong read, a lost write or a failed request.

**Not fixed by this change.** [A later one](overload-outlasts-its-cause.md) reproduced the feedback, and ended it. The number of partner requests is the same. The members of a slow host still probe every server, since they have no timely link. If every link is slow,
members open half as many connections as before. Not tried: no probes while the other member is complete and reports healthy links. The client may not reach that member.

**Tests.** `SlowRackTest.MembersWithALinkedCandidateOpenFewConnections` counts 41 connections, and 865 without the fix.
`MembersOfSingleHostRacksFindCandidatesInTheirZone` covers the sample of the zone.
`MembersOfASlowHostOpenFewConnections` is a known miss, with 512 connections at its lighter load.
`RecommendedCellProbesTest.BudgetLimitsTheMembersThatProbeEveryServer` counts 64 of 100 members, and all 100 without it.
The simulator passed 2,000 seeds from 2212000000, and 4,000 from 2211000000 with `--hold-faults`. Their longest stall, 4.9 s, is the same without the fix.
