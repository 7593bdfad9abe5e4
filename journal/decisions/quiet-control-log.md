# A quiet control log

## Problem

On 2,010 servers, etcd reached term 30 in five minutes, and the controllers asked for 12 elections after the heal, with no fault. Those
hosts pause for 100 to 250 ms. Each cell has its own etcd, so cells would multiply both the elections and the idle cost.

All figures below are from two local clusters of 12 servers that ran side by side, on four cores of a virtual machine at a load average of 88 to 96.

## Elections

`LeaderWatchdog` asked for an election after any 100 ms without an answer. Only the failover of a zone needs that speed. It now acts only while its
controller sees an outage, which is the evidence that already shortens the takeover. A pause also no longer restarts its count of timely answers.

| 20 pauses of etcd's leader, of 100 to 250 ms | changes of etcd's leader |
| --- | --- |
| Before | 17 |
| After | 0 |

| other option | why not |
| --- | --- |
| An adaptive timeout, as for links | The first pause of each minute still causes an election, and a zone's loss needs an exception. Not built |
| Act whenever a server waits for the leader | One always does during a heal or a start, when etcd is slowest. Not built |
| Probe only during an outage | Adds the two probes' 100 ms to the failover. Not built |

The cost: if etcd's leader fails together with under a tenth of a cell's servers, their failover waits 0.3 to 0.6 s for etcd's own timeout.

The 9 s without a leader at that fleet's start were not reproduced, and the run's logs are gone. A start is no outage, so the watchdog now
asks for no election during one, and a cell's leader registers an eighth of the servers.

## Idle cost

The leader appended every 100 ms and each standby read every 50 ms, because the shortest takeover timeout depends on both. That timeout
applies only while the leader is needed, so both intervals are now 300 ms at other times. An append on the slowest supported log takes that long, so no
timeout had to change.

| per cell, three times 10 s | before | after |
| --- | --- | --- |
| Three members, % of a core | 30-31 | 15-16 |
| Three controllers, % of a core | 7 | 4.5-4.7 |
| Appends per second | 10 | 3.3 |
| Transactions per second, with confirmations and the monitor's | 113 | 38 |
| Syncs per second and member | 29 | 10 |

The two intervals were not measured separately. A cluster under load appends its counters every 250 ms anyway, so a longer interval would gain nothing there.

Raft heartbeats every 50 ms instead of 25 ms saved 1 to 2% of a core. They halve the number of random election timeouts, so they were rejected.

`LogVerifier::check_log` walked all disks for each batch of lookups while a controller was absent. It now keeps two counts.
