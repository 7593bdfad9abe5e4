# Independent test of groups, fences, overcommit, slow servers and the API

## Problem

These features touch ownership, replication or the control log, and only their authors had tested them. A model that had written none of them
tried to make them lose a write, give a wrong answer or admit a second writer.

## Method

Local clusters of one to three cells ran on one busy 32-core machine, on tmpfs, with a network namespace for each host. Every few seconds, one fault began: a kill,
stop or pause of servers or leaders, a cut of a server, a controller or a zone, or the loss and restore of a cell's control plane. The scripts were throwaway ones, and
each find has a test of its own. The builds were between d95ee833 and dfcf20c8.

| subject | workload and check | amount |
| --- | --- | --- |
| Groups | Three writers, each with dependent writes to four volumes. Two concurrent commands each, some killed, paused or duplicated, beside moves. Every block of a group must be of one instant | 3,262 successful groups in three runs. Two more runs had the finds below |
| Fence | Attaches race with the fence, and half of the gateways are paused. After a success, no earlier attachment may write or reconnect | 744 successes, 3,685 attachments |
| Overcommit | Disks are repeatedly filled to 98%, while guests write, trim, move, grow, clone and roll back, against a model of each block | 1,418 accepted moves, 153 rollbacks, 110 clones, 3.4 million blocks compared |
| Full cluster | All writes wait, through a takeover, restarts, a lowered setting and added servers | 2 runs without a guest error |
| Hot server | Six verifying fio jobs on one of nine servers, for 8 minutes | One move, and a longest write of 47 ms |
| Slow servers | One to three servers lose 3% of their packets, beside other faults | 2 runs, 183,000 writes, no full copy, never two suspects at once |
| Test load | A suspect's store was compared before and after 11 s of it | 12 of 15,104 blocks differed, all outside the probe's segment, and all volumes read back right |
| API | Each change is sent three times, and again after its name is reused, beside paged lists | 1,039 volumes, 415 listings |
| Simulator | Fresh seeds, also with cells, restores and held faults | 13,200 schedules, 2 failures |

## Results

No run lost a write, returned wrong data or admitted a second writer. These were found and fixed:

- [Overlapping groups stayed pending](../bugs/snapshots/overlapping-groups-deadlock.md).
- [The API denied a snapshot after a restore](../bugs/restore/api-denies-unreported-snapshot.md).
- [A slow command reached a later volume](../bugs/operations/command-reaches-later-volume.md).
- [A new volume made the list by gateway fail](../bugs/operations/new-volume-fails-list-by-gateway.md).
- [A drain never ended](../bugs/recovery/drain-target-on-the-leaving-host.md), and [a schedule ended without a budget](../bugs/testing/late-budget-of-another-cell.md).

Three results first looked like bugs. Two groups held only a part of their newest write, which was unacknowledged, as after a power loss. A read on a full cluster waited for
a write of the same blocks, as the order of requests demands. A fence spared a `--preempt` token that another gateway had opened since, which the manual now says.

## Not settled

- One write to a volume with snapshots got `ENOSPC`, in the only run that lowered `overcommit_percent` to 100 under such volumes, where that is allowed. Its time was not recorded. A run
  without that step had none. By reading, `Primary::poll` could also refuse such a write on an overcommitted disk, if it waits over 1 s for a hold or for the read of a partial block.
  That was later [reproduced and fixed](../bugs/space/temporary-copies-fill-a-disk.md#two-smaller-bugs-on-full-disks).
- In one run, every fence failed for two minutes after a restore. The next backup had an extra volume, probably a deleted one that awaited `volume confirm`, which that script omitted. The repetition had no such failure.
- Slow disks were tested only in the simulator, and full file systems not at all.
