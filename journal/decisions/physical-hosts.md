# Two copies are never on one host

## Problem

Placement separated the members by server, and then preferred other zones and racks. A host with four disks runs four
servers. When the other zone was full or down, and the remaining hosts shared a rack, both members could land on one host,
and the volume was reported as healthy. One power loss then took both.

## Options

| question | options | choice |
| --- | --- | --- |
| Preference or rule | A further penalty would keep one-host clusters available, but acknowledge writes that one machine holds | A rule, `are_independent`. It replaced the comparisons of servers, including the count of redundant coverage |
| The default for an old file | The machine's own name would merge test topologies that use several loopback addresses. The server's name would keep the bug until every file was regenerated | The host of `address`. The released `buddy init` wrote the topology's `host` there, and old log entries have it too, so existing pairs are known before any server restarts |
| Where independence is declared | A setting in the control log would be missing from every existing local cluster | In the topology. `buddy cluster` regenerates a daemon's file at each start, so old local clusters get it. The controller sees only host names |
| Who moves an existing pair | The rebalancer can be disabled, and pauses during recovery | The planner, which treats the buddy as draining |

A host that the topology puts in two zones still counts as one. An existing pair may be renewed, because refusing that
would stop a volume without making it safer.

## Results

With 100 volumes on two four-disk hosts and a third host that is small or down, no volume has both members on one host.
The first version of the simulator's checker failed 3 of 1,500 schedules. All three were records of a restore that name
one disk twice until their confirmation, so the checker now examines a volume from then on.
