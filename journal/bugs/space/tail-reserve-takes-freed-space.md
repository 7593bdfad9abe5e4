# After an upgrade on a full disk, a deletion did not restore writes

**Found by** the model that tested the reserve for tails, which had caused it.

**Cause.** On a full file system, writes had to leave that whole reserve, even in a store that had never had it. Each new copy
raised it too.

**Fix.** Writes leave only the reserve that the file has been able to allocate. A store that opens with less than half of it counts
as having none, until its file can grow.

**Failed attempts.** Counting the reserve as allocated once deletions had freed enough still gave it their space. Starting from
zero ended the search for allocated segments before it had found the reserve.

**Tests.** `test_deletion_restores_writes_without_a_tail_reserve` and
`FullFileSystemTest.DeletionFreesSpaceInAStoreThatNeverHadATailReserve`.
