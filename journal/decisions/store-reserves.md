# Freeing space on a full file system

Random writes filled a tmpfs of 2 GiB, and a volume of 1 GiB was deleted. After 30 s no checkpoint had finished and
writes still failed, and a restart helped only one of two servers. The causes:

- Writes, moves and the index all counted on the same ready segments.
- A pass that began before the file system filled had planned with the capacity. Its checkpoint waited for space
  forever, and a deletion needs the next checkpoint.
- A deletion that took effect during a pass raised the garbage, so the pass counted as useless and no other followed.
- A restart looked for allocated segments only just beyond the last used one. This was found by reading the code.

The pool now keeps one reserve for checkpoints and one for moves. A pass checks for space before each move, and ends if
there is none. Allocating a pass's space in advance was not built: it is a 24th of the store.

The same steps now leave 596 MiB free and writes succeed. Before the first error the store holds 2,002 MiB instead of
1,817, for which it moves 2,700 MiB instead of 33 (one run each, loaded machine).

## Failed attempts

- Adding the reserves to the file raised it from below 1.55 to 1.564 times the data in `LoneWritesKeepSmallStoreSmall`.
  The checkpoint's reserve now comes out of the allowed garbage.
- Stopping after one useless pass left 37 MB of garbage beside 35 MB of data. Garbage is counted in sealed segments, so
  a gain below one segment may not show. The cleaner now stops after four.
- Waiting only for a running pass gave `ENOSPC` in 3 of 400 seeds of `DeletionFreesSpace`, just before a pass began.
- With the reserves, `LowBandwidthTest` broke the stall bound. The guess was that zeroing took the last ready segment
  beyond the reserves. It could, and no longer does, but that was not the cause. With 40 seeds instead of 6, about 8 of
  the 120 runs fail with the reserves and 11 without: other disk operations only change which seeds fail.
- Admitting every zeroing let 85,000 to 133,000 scattered trims, or 250 trims between snapshots, use up the reserves of
  a 70 MiB store in 4 of 4 seeds each. No checkpoint finished after that. With a limit on the index's growth, 70 of 70
  seeds free their space.
- The checkpoint's reserve counted index pages only. A tombstone of eight blocks adds ten bytes to its run's filter, so
  an index of 6,820 blocks counted as 3,232, and a cleaning pass waited for space forever.

## Later bugs

The model that built the reserves had inferred these, and the model that ported known bugs to tests reproduced most.

| symptom | cause | fix | test in `FullFileSystemTest` |
| --- | --- | --- | --- |
| Overwrites at full speed got `ENOSPC` while garbage remained, in 10 of 12 seeds | Writes waited only for a pass that freed the cleaning reserve by itself | They also wait while further passes will | `OverwritesAtFullSpeedWaitForTheCleaner` |
| Attaches stopped the log for good, once each took three blocks | The log took the segments of the checkpoint that would have freed it | The open batch waits for that checkpoint | `AttachesAndSnapshotsLeaveSpaceForDeletion`, 80 seeds |
| A deletion freed nothing beside 300 volumes with 256 client records each | The reserve assumed 2 KiB of manifest per shard | It follows the last manifest's size | `LargeManifestLeavesSpaceForDeletion` |
| With larger client records, writes got `ENOSPC` after a deletion | A checkpoint that was using its reserve made the store count as full | Writes wait for the pages that it replaces | The same |

## Open

Each has an expected failure. The first two end once the file system gets some free space, which their tests assert.

- Client records that grow after the file system has filled can still use up the reserves
  (`ClientRecordsOfManyVolumesLeaveSpaceForDeletion`). Reserving their maximum would take about 100 KiB per copy. The
  alternative is to refuse attaches on a full disk, which would also stop its reads. Neither was built. With a server's
  [reserve for tails](../bugs/space/full-buddy-restart.md), the deletion ended the full state in 7 of 15 seeds, so that is no fix.
- A store that an early release filled has no reserves (`DeletionFreesSpaceInAStoreWithoutReserves`). It has no free block for
  the deletion's record or its checkpoint, and overwriting a used one would not survive a crash.
- Repeated crashes during one checkpoint bring the log to its limit. Writes then wait for that checkpoint, 24 device
  operations instead of 6 in `CheckpointOfFullRecoveredLogStallsNoWrite`. Admitting them would remove the bound on recovery.

## The file's size under lone writes

`LoneWritesKeepSmallStoreSmall` missed its limit of 1.55 in most orders of writes. The allowed garbage is now 30% of the live data instead of 33%.
Every option trades size for writes at about the same rate, so the test's limit on the amplification rose from 6.6 to 6.9.

| option | orders | file size over data | device blocks per write |
| --- | --- | --- | --- |
| 33% of garbage | 1 | Above 1.55 | 6.55 |
| **30%** | 8 | 1.500 to 1.548 | 6.64 to 6.82 |
| 29% | 2 | 1.49 | 6.69 to 6.76 |
| A checkpoint at 1/24 of the live data instead of 1/16 | 2 | 1.52 to 1.55 | 6.64 to 6.67 |
| At 1/32 | 2 | 1.49 to 1.50 | 6.72 to 6.73 |

## Margins on a full file system

Other disk operations moved three rare misses into the seeds of `FullFileSystemTest`. The model that fixed the
[intent records](../bugs/space/full-disk-omits-intent-records.md) traced the pool's counters after each checkpoint.

| test | symptom | cause | fix |
| --- | --- | --- | --- |
| `ReservedTailsLeaveSpaceForDeletion` | The second tail had no space, in 9 of 300 seeds | Writes left the reserve for tails only after an allocation had failed, so a burst took part of it first | Writes always leave it |
| `OverwritesAtFullSpeedWaitForTheCleaner` | `ENOSPC` beside 11 MiB of garbage, in 1 of 300 seeds | A pass's checkpoint turns the log's overwrites into garbage, so passes that freed segments counted as useless | A pass also counts if it lowers the used segments |
| `DeletionFreesSpaceInAStoreThatNeverHadATailReserve` | 4,083 of 4,096 writes were admitted | The file returned freed space and regained it. That counted as growth, so the reserve for tails took 16 of the 32 MiB | Growth counts from the size at which the file was full. Otherwise the reserve takes at most a quarter of the freed space |

A failed attempt measured a pass by the segments released, minus those that checkpoints took. Writes in `StorePropertyTest` then
waited without end, probably because a pass moves tails into the log, whose segments counted as a gain.

A restart cannot tell freed space from the reserve for tails, so it still assigns up to 64 MiB of it to that reserve.

Bursts no longer borrow the reserve for tails, so they may wait for more allocations. Filling a new volume of 1 GiB ran at 286 to 391 MiB/s
(median 344), against 339 to 458 (median 356) in commit 8582790. That is fio over NBD with 256 KiB at depth 16, on one loaded machine, in five
alternating runs, of which four were slower. Other changes lie between the two builds.
