# The outage runs of 0.4.0

## Questions for separate machines

One machine cannot run 2,000 servers under load, and its hosts share their pauses.

1. Is the hour after a ten-minute outage quiet at the full load per server? 204 servers, which is about one cell.
2. Do eight cells of 252 servers, each without its leaders, fail over 100,000 volumes within 0.75 s, and heal them without a storm?

## Dividing the machine time

326 core-hours were left. The full fleet needs about 1,330 cores for 400,000 writes/s, which would have lasted 15 minutes. Starting
the machines, the outage, the heal, five more minutes and the read-back take about 28.

| option | outcome |
| --- | --- |
| The full load for 15 minutes | Rejected. It ends before the heal of a ten-minute outage |
| One run of the full fleet on 700 cores | Rejected. It carries about half of the load, and leaves no rehearsal and no hour after the heal |
| A tenth of the fleet at the full load per server for the whole hour, and then the full fleet at a tenth of the load | Taken. Cells share only the root, the control hosts, the clients and the zone budget, so the first run is one cell of the real thing, and the second has all that is shared |

Neither run shows 400,000 writes/s.

The full fleet raised a third question, for the last 9 core-hours: does one starved host still start a storm in a cell of 252 servers
once members no longer probe every disk? The tunnels' cost per packet is part of that storm, so one machine cannot answer it.

[Later runs](where-the-time-goes.md) had the full load. These are the figures of the two runs here, each with a cut of 600 s.

| | a tenth of the fleet | the full fleet |
| --- | --- | --- |
| Commit | `8137263a` | `384fd4ce` |
| Servers; cells; volumes | 204; 1; 15,300 | 2,016; 8; 150,000 |
| Hosts; cores; cores per server | 20; 130; 0.47 | 62; 310; 0.12 |
| Writes/s | 40,700, the full load per server | 38,800, **a tenth of that** |
| Working set of a volume | 4 MiB | 1 MiB |
| Load after the heal | 3,600 s | 700 s |
| Requests, with every read verified | 234 million | 71 million |
| Read back at the end | 47 GiB, all of it | 67 GiB, about 93% |
| Wrong reads; lost writes; errors | 0; 0; 0 | 0; 0; 0 |
| Volumes that lost a copy | 10,195 | 100,002 |
| New leaders after the cut | 0.29 s | 0.27 to 0.39 s |
| Stalls that began at the cut: median; longest | 0.66; 1.04 s | 2.6; **17.7 s** in seven cells |
| Longest stall of the run | **16.9 s** | **634 s** |
| Write p50 before; during; after the outage | 12; 24; 15 ms | 20; 11; 12 ms |
| Worst write p99 in 10 s: before; during the outage | 0.33; 1.6 s | 21; 19 s |
| The same until every volume had two copies; afterwards | 0.43; **1.8 s** | 8.1; **419 s** |
| p99 of the bare echo: before; during; after | 35; 53; 73 ms | 160; 72; 77 ms |
| Two copies for half; 99%; all of the volumes | 42; 396; 450 s | 43; 111; 232 s |
| Replayed / changed bytes | 0.97, or 1.33 with the later failovers | 1.09 |
| Partner requests per commit during the heal | 1.18 | 1.22 |
| Highest use of a budget | 4% | 4% |

## Earlier runs, whose records are lost

198 servers in three cells had no wrong read or lost write, and read 56 GiB back. New leaders existed after 0.26 to 0.37 s, with one etcd term per cell, and
the heal took 1.03 requests per commit, against 4.0 for 0.3.0. The stall at the cut had a median of 0.73 s and a p99 of 1.8 s, or 1.1 s without the
client hosts that lost time to the hypervisor. One busy volume stalled for 7 s. These figures are from notes, so the manual does not quote them.

## A tenth of the fleet

- The 99% stall of the report, 3.1 s, is that of the whole run. The cut's own figure is hidden, because a volume records only its longest stall.
- The timer with real-time priority saw no pause over 0.26 s, and so excused nothing. Steal time shows the starved hosts, which the timer misses: a host that
  loses 65% of its time in slices of 20 ms never pauses for 100 ms, but its echo takes up to 1.6 s.
- **Wrong guess:** that the bursts of 2,000 commits in the hour were false failovers. Each was all 17 servers of one host, which the controllers also
  stopped hearing, or whose disk hung. In one, that host's own sampler was blocked for 2.2 s.
- `status` estimated 18 minutes for the heal at 150 s, from the slowest flow's rate. It took another 5.

## The full fleet

The cells took over side by side, and the heal itself was quick. Three things went wrong.

1. **One starved host started a storm in its cell, twice.** The cell's servers connected to all 252 disks in search of buddies. That saturated all six of its hosts,
   and made more links look dead. The second storm was still running seven minutes after its cause had ended. The first had just put both members of
   232 volumes into the zone that was then cut off, so those waited for the whole outage. The other cells had no storm.
   A member then came to prefer a server that it is already connected to, which saves a third to 96% of the connections in the simulator. **That did not [prevent the storm](../bugs/recovery/overload-outlasts-its-cause.md),** which was unknown then, because a
   cell on separate machines with an artificially starved host had none with either build.
2. **A starved client host fell into a loop of reconnects.** Each client host had 18,750 volumes and 12,000 connections. One of them stalled 12,611 of its volumes in
   the six calm cells, for up to 429 s.
3. **The failover was slow.** The seven cells without a storm had made half of their commits 1.1 s after the cut, and 98% after 2.3 s. Stalls then depended on the
   client's host: at most 2.6 s on one, and 17.7 s on another. Each host had 42 servers on five cores, so processor time is the likely limit.

The storm kept the read-back from finishing, and 585 requests were unanswered when the run was ended.

**Wrong guess:** that the rehearsal had shown nothing to fix, because all its long stalls were on starved hosts. It had 0.47 cores per server, and a host was a twelfth of
the cell. The full fleet had 0.12 cores, and a host was a sixth. A rehearsal should have the density of the real run, and not only its load per server.

| seconds of the load | what happened |
| --- | --- |
| 21 | A host of cell 1 loses 45 to 60% of its time. Within 10 s, all six hosts go from 22,000 to 100,000 segments/s and 94% busy, with 20,000 to 56,000 new connections each |
| 70 | The cut. 10,000 volumes of that cell are degraded. 242 then stay unavailable, 232 of them because a temporary buddy was in its primary's zone |
| 95 | The storm ends, probably because two of its hosts are gone |
| 670 to 902 | The heal, without a storm |
| 950 | A client host loses about 60% of its time, and opens 600,000 connections in three minutes. Its complaints cause about 10,000 partner requests/s |
| 1,050 | A host of cell 5 loses 55% for half a minute. That cell's storm runs until the end, 7 minutes later, with under 10% stolen from that host |

The bench writes its result only after the read-back, which the storm kept from ending. With three minutes of machine time left, the clients were cut off
from the cluster, so that their reads timed out and they wrote their results. Four of the eight had no unanswered request, and read about 9,200 MiB each, from
which the 93% is estimated.

## One cell with a starved host

One cell of the full fleet ran alone on 11 hosts, with its share of the load. For 30 s, real-time loops took the cores of one server host. Each row is one run.

| build | share taken; length of a slice | connections opened per server host | commits | longest stall | storm |
| --- | --- | --- | --- | --- | --- |
| `384fd4ce`, before the change | 70%; 20 to 80 ms | 800 to 1,600 | 1 | 0.43 s | No |
| `b5ee82fe`, after it | 88%; 90 to 350 ms | 1,200 to 1,900 | 3,624 | 4.3 s | No |
| `384fd4ce` | The same | 1,100 to 1,700 | 2,521 | 3.2 s | No |

**Wrong guess:** that such loops imitate a hypervisor. The old build did not storm either, so these runs say nothing about the change. Interrupts still run during
a loop, and the hosts were of another type. Both builds had about 70,000 partner requests in those 30 s, and were healthy 25 to 45 s later.
