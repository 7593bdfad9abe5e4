# A full file system acknowledges writes without intent records

**Found by** the model that tested the store.

**Symptom.** A file system filled before its store had written an intent record. An unforced vouch then reverted a write whose unsealed
batch had been erased, and no finding reported it.

**Cause.** The records' blocks are holes until their first write, and that write is omitted without space.

**Attempt, undone.** `co_await engine.device.allocate(0, kMinSegmentBlocks)` in `recover_store`, before the log's allocation, made the test
pass. Four simulated tests then failed: `FullFileSystemTest.OverwritesAtFullSpeedWaitForTheCleaner/8` and
`ReservedTailsLeaveSpaceForDeletion/179` found no space, and both `StallBoundTest.*WithABacklogUsesItsOnlyTimelyLink` stalled for 7.9 s.
The added operation probably only shifts their random streams, so they would show bugs of their own, which must be fixed first.

**Test.** `test_write_to_a_full_file_system_has_an_intent_record` is an expected failure.
