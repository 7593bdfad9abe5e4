# The cleaner released its space before it had written its moves

**Found by** one failure of `test_deletion_frees_space_after_repairs_on_a_full_disk` under load. A loop at a load average of
100 repeated it in 1 of 45 runs.

**Symptom.** On a full file system, a deletion freed nothing, and every write failed with `ENOSPC`. The metrics showed a
checkpoint that never ended. The cleaner had moved 33 MiB, and repairs had appended 37 MiB to the log.

**Wrong guess.** A missed wake-up of the cleaner. The checkpoint was awake, and retried a write to an unallocated segment.

**Cause.** A pass on a full file system plans its moves within the ready segments, and admission leaves
`Cleaner::get_remaining_blocks` of them. The merger reduced that count when it selected a step's records, which can be all of
the pass, and wrote them afterwards. Meanwhile repairs took the same segments. Guest writes had the same admission, but the
checkpoint's pacing limits them.

**Fix.** The count falls with each 64 blocks that have taken their segments. It is also set before `start_pass` marks its
victims, because that loop yields. No test has failed for that second window.

**Test.** `FullFileSystemTest.RepairsLeaveSpaceForTheRunningPass` failed for 282 of 1,000 seeds before the fix, and for none
after it.

**Unchanged.** `DeletionFreesSpaceInAStoreWithoutReserves` covers a known issue, and then adds 8 MiB to the file system. That
did not end the shortage for 12 of 1,000 seeds before the fix, and for 10 after it.
