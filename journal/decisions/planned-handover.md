# The stall of a planned handover

## Problem

A SIGTERM, a drain, a role swap and the return after an outage may stall a volume for at most 50 ms. The
drills showed 42-47 ms on a quiet machine, and 90-600 ms on a loaded one.

## The critical path

The request and the grant already overlapped with service. `HandoverStallTest` measures the rest in the
simulator, from the first `Leave` to the next successful write, with 1 ms per hop, 4 ms per disk write
and 1 ms per append to the control log. Each row has the changes above it in place.

| change | case | before | after |
| --- | --- | --- | --- |
| The prepare leaves at once, and only the commit waits for the proposer's own sync | every reconfiguration, failovers included | 21 ms | 17 ms |
| The pair serves until the candidate is connected. A closed link reconnects only at the next 200 ms tick | the link to the candidate has just closed | 155 ms | 17 ms |
| The commit of a pair that is still connected skips the 30 ms batch delay of a mass failover | 24 or more volumes per pair of servers | 47 ms | 20 ms |

The first is a change of the protocol. It is in
`models/acknowledgement.pml`, and the simulator detects the seeded bug `commit_precedes_proposer_sync`.

What remains is one prepare (2 hops, a disk write), one commit (2 hops, an append, and perhaps the end of
an earlier append), and the write itself (4 hops, a disk write). No timer is on the path.

## Real processes

Nine servers on 12 cores of a machine whose other cores and whose disk were busy with builds.

The unchanged scenarios, once each at `d0ad6e4` on tmpfs: the longest wait of any request was 17 ms in
`rolling-restart` (1,279 handovers) and 18 ms in `drain` (169). On ext4, `drain` had one wait of 59 ms. It
hit 95 volumes at once, while about one per 100 ms was being handed over.

Those scenarios probe every 200 ms, and so miss most handovers. The next runs probed 90 volumes on ext4
every 10 ms, through one restart and one drain with 80 handovers. A write counts for a handover if it was
outstanding when that volume's new primary started. Three alternating runs:

| build | handovers, median | handovers, longest | other writes, longest |
| --- | --- | --- | --- |
| before, without the batch delay | 11, 10, 16 ms | 49, 36, 40 ms | 32, 41, 25 ms |
| after | 12, 7, 14 ms | 22, 16, 71 ms | 26, 27, 60 ms |

The difference is within the noise of the shared disk. The longest wait follows that of ordinary writes,
so the goal holds only while the disks and etcd answer within about 15 ms. That probably explains the
600 ms too: that run's p99 was 442 ms.

## Every operation

`benchmarks/maintenance.py` runs each operation under one continuous load, and takes the waits from the
bench's history. The runbook has the current figures. A first version started a bench per operation. Each
detach made the rebalancer swap the primaries back, which spent the volumes' directive tokens.

With 90 volumes probed every 10 ms, on the shared disk and with the default budget, four runs:

| operation | longest wait, ms |
| --- | --- |
| none | 17, 17, 20, 19 |
| SIGTERM | 37, 15, 15, 12 |
| rolling restart | 31, 45, 21, 28 |
| announced maintenance | 29, 17, 23, 13 |
| rebalance of primaries | 21, 16, 11, 16 |
| add a server | 22, 34, 19, 21 |
| drain | 61, 38, 37, 57 |

So the handovers were within the goal, and the copying was not. With volumes of 64 MiB instead of 16, adding
a server reached 68 ms and a drain 213 ms, and on tmpfs adding a server reached 122 ms. With 675 volumes, the
first drain of a cluster reached 119-183 ms in five runs.

| suspect | experiment | result |
| --- | --- | --- |
| The pacer's burst of 100 ms | 20 ms, two alternating runs of two drains | 111, 36, 34, 18 ms before; 43, 24, 33, 40 ms after. Within the noise, so not kept |
| Fills use up the store's log or allocated space | Logged every refusal of a small write | None occurred |
| Page faults in the buffer pool block the loop | Logged long iterations and slow file requests | The slowest events were all file requests: reads and writes of several servers took 30-77 ms at the same moments |
| Nine budgets of 100 MiB/s saturate the one disk | A ninth of the budget | Drains of 67, 39 and 34 ms. The latency feedback samples once a second, too late for a drain of 2 s |

The same log showed single deallocations of 49 and 64 MiB that took 49 and 27 ms, with the file locked. The
file system is mounted with `discard`. Deleting a volume of 640 MiB showed nothing, because the stores keep that
much free space. Deleting one of 3 GiB did, in two alternating runs:

| segments per deallocation | longest wait, ms | p99, ms | space returned in 5 s, MiB |
| --- | --- | --- | --- |
| 64 | 121, 100 | 67, 57 | 4,601, 4,568 |
| 8 | 41, 29 | 14, 14 | 4,541, 4,568 |

Three waits of 53-68 ms remain on the shared disk. Each hit 95-353 requests at once, in a period whose slowest
plain write took 21-35 ms. Whether the cluster or other work paused the disk is not known.

A SIGTERM to a server, its controller and its etcd member at the same moment gave 13-36 ms five times and
83 ms once, on busy cores. The runbook therefore stops the servers first.

## Rejected

| option | reason |
| --- | --- |
| Serve on three copies until the commit | It removes the stall only where the primary stays. A primary that moves must stop before the commit, and its successor start after it (invariant 4), so the longest stall is unchanged. |
| The old primary tells the client the new route | It learns of the commit when the client does, so this is one hop later than the controller's push. |
| The new primary holds requests that overtake its view | The view leaves first and takes one hop. The route and the request take two. |

## A restart that does not wait

With 4 s between restarts, less than the hold-down, volumes stalled for 1.5 to 4.1 s. The stopping server
held their only complete member, so it could not hand over, and it left after its 5 s timeout. The
runbook's `buddy status --wait` before each restart avoids this.

## A rolling restart on an idle machine

The earlier figures for `benchmarks/rolling_restart.py` came from three cores of a busy machine, under `chrt -r 1`, and missed the goal.
These six runs alternated `384fd4ce` and `99207628` on an otherwise idle 32-core AMD EPYC virtual machine. Each ran one cluster on ext4 and
one on tmpfs at the same time, on 16 cores each. Each figure is the longest wait of any NBD request in one run, in ms.

| step | busy, tmpfs | busy, disk | idle, tmpfs | idle, ext4 |
| --- | --- | --- | --- | --- |
| None | 22, 9 | 43, 49, 38 | 5, 7, 5, 4, 7, 5 | 8, 12, 6, 6, 8, 23 |
| etcd members | 36, 55 | 43, 62, 38 | 8, 8, 11, 7, 8, 8 | 10, 10, 12, 9, 10, 9 |
| Controllers | 35, 24 | 48, 118, 32 | 6, 7, 6, 19, 6, 5 | 8, 15, 6, 8, 7, 14 |
| Servers, with their return | 77, 33 | 138, 58, 51 | 13, 19, 15, 19, 20, 14 | 16, 15, 16, 19, 17, 15 |
| Gateway | 42, 39 | 42, 39, 43 | 3, 3, 2, 5, 3, 4 | 7, 5, 4, 5, 3, 4 |

So the goal holds with spare cores, and no run made a full copy. The gateway with 500 volumes was not measured again.
