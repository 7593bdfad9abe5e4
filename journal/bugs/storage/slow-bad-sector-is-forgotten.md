# A bad sector that fails slowly was forgotten, and could stop a rebuild

**Found by** the model that tested the store, with a FUSE disk whose read errors take as long as a real drive's. The project's own
read errors took no time.

**Symptoms.**

- With errors of 1 s, a guest's read failed over and succeeded. The volume returned to `healthy` with one intact copy of the block,
  and the loss of the other disk then lost it.
- With errors of 7 s, a full copy stopped at the sector for good, and no block was ever reported.
- After a restart, a copy with over 32 scattered damaged blocks read its whole volume at 4 MiB/s: 51 s for 256 MiB.

**Cause.** Only the callback of a read recorded damage. The device read a bad sector four times in sequence, and by then a
failover or the fill's stall timeout had destroyed the caller. Nothing remembered the sector, so the next read began again. The
third symptom was a delay per scanned block, which stood in for the disk scheduler.

**Fix.**

- The store reports what any query meets through `on_damage_found`, before the query's callback. The callers' own reports are deleted.
- `Device` remembers a block whose error took over 100 ms. It confirms it with one attempt, and retries it after ten times the
  latency, doubling up to 10 minutes. A retry does not count as the disk's latency, because it would fail over all the disk's volumes.
  Faster errors are cheap to repeat, and are handled as before.
- A check reads through the disk scheduler in the background class, and pauses only for damaged blocks.

**The same mistake elsewhere.** The log's replay dropped the unreadable data that it met. The cleaner dropped it when it lacked space
to move the blocks. The server dropped whatever was found before a controller had accepted the store. All three now report it.

**Rejected.** Skipping the confirmation after a slow error: a path that times out for a while would then mark every block in flight as
unreadable. Storing more than 32 ranges: the record is rewritten for each new block, without admission.

**Cost.** A slow error that ends is noticed only at the next retry, so a block without another copy fails its reads for up to
10 minutes longer. Every repair on a read now also writes the copy's record and a control record. The first failure still hangs the
disk for two errors' latency. The list of slow blocks is in memory, so a restart reads each twice again.

**Tests.** `SlowReadErrorTest` with errors of 1, 2 and 7 s, on disks that do and do not block; four cases of `StoreIoErrorTest`;
`DamageTest.RepairAfterARestartSkipsIntactBlocksQuickly`; `test_slow_bad_sector_is_repaired_although_its_read_has_failed_over`.
The schedules' bad sectors now fail after 1 to 7 s while their fault lasts. The tester's rebuild passes the sector after two errors, and
its repair after the restart takes 5 s.
