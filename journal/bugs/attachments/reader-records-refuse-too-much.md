# The records of unidentified readers refused backups

**Found by** the model that tested the fixes of attachments, as three regressions of rule B11.

| how it showed | cause | fix |
| --- | --- | --- |
| A TCP client could not open a snapshot while its volume had no buddy | The check and the record awaited the buddy | A primary that does not reach its buddy answers at once, and marks the result as provisional. It appends the record, and the gateway repeats it until it is committed |
| A reader sent `DISC` after its gateway's detach. The next snapshot of that name was refused | The key had lost the right to remove the record, and to look up the volume | A gateway's key may remove its own record, through its cached route. The result has only the table's version |
| After 128 snapshots whose readers had left without `DISC`, no further one opened | The records of deleted snapshots filled the table | A full table moves outdated records into a Bloom filter |

A provisional check is sound: a primary that has a snapshot also has every record from before it. A provisional record is lost only if the
primary's tail is lost and its gateway never repeats it.

**Not built.** Dropping the oldest outdated record would admit a stale reader. No bounded table can remember an unbounded set of names exactly,
so the filter errs towards a refusal.

**Cost.** 1 KiB in the table of a volume that has overflowed, with about 2% of false refusals at 1,000 names. A request that already waits for
the buddy is not answered provisionally, and neither is one that queues behind another change of the same gateway and volume.

**Tests.** `tests/test_nbd_reader_records.py` and `ReaderRecordsTest.FilterKeepsEveryDeletedSnapshotAndRefusesFewOtherNames`.
