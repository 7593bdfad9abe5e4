# Checks of slow servers and overcommit

These runs check [slow servers](../../docs/slow-servers.md) and [overcommit](../../docs/space.md) with real processes, at `d95ee833`.
Each is one run on a virtual machine with 32 cores and a load average of 58 to 132, unless stated.

## The original reproductions

Four scripts had shown the faults of 0.3.0. Each starts a local cluster on tmpfs, and has a control without the fault. All eight runs pass.

| fault | result | control |
| --- | --- | --- |
| One of 6 links loses 3% of its packets | `status` names the server in 20 of 36 polls, and its 4 copies leave. No write of the last 20 s takes over 200 ms | No finding and no move |
| One of 6 disks completes 10 writes/s, with a wait of 45 s | All 12 volumes are healthy without it after 48 s | 49 s if the server is killed |
| The same disk for 210 s, with the default wait | Its copies leave once and never return. The longest write takes 0.67 s, and 198 of 200 polls name it | No finding and no move |
| 40 volumes are created after a 13th server has joined | It gets 13 copies, where the limit is 20 | At most 7 on a server |

## A slow disk and a lossy link among 30 servers

`scenarios/slow-servers.toml` ran with three fresh seeds, with ext4 on loop devices in memory, on a machine with 32 cores whose only other load was four simulations. Every promise was kept.

| seed | write p99 from 90 to 120 s after the faults, ms: affected; other volumes | within 1.2 times | longest stall, s |
| --- | --- | --- | --- |
| 101 | 4.9; 4.1 | Yes | 1.8 |
| 102 | 164, against 4.35 before; 4.4 | **No** | 1.6 |
| 103 | 5.1; 4.6 | Yes | 0.7 |

Seed 102 led to [one score for a disk's reads and writes](../bugs/recovery/slow-reads-and-writes-cancel.md). The commits before and after it then alternated, with three other drills running beside them.

| seeds 101; 102; 103 | `384fd4ce` | `ac00d275`, with the fix |
| --- | --- | --- |
| The disk is confirmed after, s | 56; 38; 65 | 35; 47; 44 |
| p99 of the affected volumes, ms | 106; 123; 43 | 111; 41; 9.2 |
| p99 of the others, ms | 6.9; 5.6; 6.9 | 6.7; 6.9; 9.2 |

So the earlier confirmation does not meet the p99 goal, and all six runs missed it. A seed does not fix the placement. The next step is to check that the remaining slow writes are those of volumes with both members
on suspects, and to give such a volume its full copy without the wait.

The other drills of those runs gave the same figures on both commits, and `docs/results.md` has those of the later one. The exceptions were one stall of 1.69 s in `server-kill` at `384fd4ce`, which began 1.7 s after the
kill and is unexplained, and 111 needless commits in one run of `tenant/disk-reads` at `ac00d275`, in which no server was found slow. `overload.toml` stalled for 13.3 to 14.7 s in all six, against 15.2 s in [overload.md](overload.md).

## Overcommit

`benchmarks/overcommit.py` sells all the space of 9 servers of 256 MiB at `overcommit_percent=200`, on ext4. That is 220 volumes, which reserve 176% of the
capacity, or 196% of the disks' limits. One server's volumes then grow three times as fast as the others, until 85% of the capacity is used.
A zone is stopped with `SIGSTOP` for ten minutes, under 200 writes/s to 6% of each volume.

| phase | seconds | longest write, s | use of the emptiest; fullest reachable disk | copied in this phase |
| --- | --- | --- | --- | --- |
| Fill | 240 | 0.10 | 82.5%; 87.7% | 55 MiB of moves |
| Outage | 600 | 0.23 | 94.1%; 96.7% | 1.6 MiB |
| Heal | 43 | 0.20 | 87.5%; 94.0% | 54 MiB of replays |

No request failed, and every block was right at the end. The fullest disk came within 1.3 points of the 98% at which writes wait. So guests that change much more
than 6% of their volumes during the outage would wait, which this run does not exercise.

The sections above describe `d95ee833`. Later work has its own entries: [two slow members](../bugs/recovery/two-slow-members.md),
[temporary copies on full disks](../bugs/space/temporary-copies-fill-a-disk.md) and [boot storms](clone-reads-from-both-members.md).

## Repetition at `986c8a0e`

On the same machine, with a load average of 45 to 98.

| check | result |
| --- | --- |
| The four reproductions and their controls | All eight pass. The lossy link is named in 22 of 39 polls, the slow disk in 194 of 201 and rebuilt after 48 s, and the added server gets 13 of 80 copies |
| Ten of 30 disks limited to 300 operations/s, and 1% loss on every link, for 120 s | No outlier, no full copy, and a longest stall of 0.28 s |
| Eight volumes with 3,500 writes/s on one of nine servers, for 7 minutes, at `110d63c5` | One copy moves after five minutes, and no server is an outlier |
| The logs of a run with 2,016 servers, of whose hosts some lost 50 to 60% of their processor time | No outlier. That is weak evidence: a zone was cut off after 45 s, and the median echo between healthy hosts took 3.7 ms |
