# A full file system acknowledges writes without intent records

**Found by** the model that tested the store.

**Symptom.** A file system filled before its store had written an intent record. An unforced vouch then reverted a write whose unsealed
batch had been erased, and no finding reported it.

**Cause.** The records' blocks are holes until their first write, and that write is omitted without space.

**Attempt, undone.** `co_await engine.device.allocate(0, kMinSegmentBlocks)` in `recover_store`, before the log's allocation, made the test
pass. Four simulated tests then failed: `FullFileSystemTest.OverwritesAtFullSpeedWaitForTheCleaner/8` and
`ReservedTailsLeaveSpaceForDeletion/179` found no space, and both `StallBoundTest.*WithABacklogUsesItsOnlyTimelyLink` stalled for 7.9 s.
The added operation only shifted their random streams. They showed [bugs of their own](../../decisions/store-reserves.md#margins-on-a-full-file-system).

**Fix.** With those fixed, the store allocates the blocks when it opens. That alone leaves the bug in a store that is upgraded on a full
file system, so such a store returns one free segment and allocates again. Until it has the blocks, it refuses data, zeroings and tails.
Only the first exchange may use a reserve, because another file may take each returned segment.

**Rejected without building.** Letting the record's write wait for space stops the log, and with it attaches and deletions. So a full
copy-on-write file system, where no allocation helps, could still omit a record. [A later fix](acknowledgement-needs-evidence.md) closes that.

**Tests.** `test_write_to_a_full_file_system_has_an_intent_record`, and in `FullFileSystemTest`, `OpeningExchangesASegmentForIntentBlocks` and
`StoreWithoutIntentBlocksRefusesWritesUntilADeletion`.
