# An allocation hid the truncation of a store's file

**Found by** the model that tested the core, by truncating the primary's store while a guest wrote new data. The server missed 4 of 47 truncations.

**Symptom.** It acknowledged further writes, and copies whose blocks were gone counted as `healthy`.

**Cause.** `DirectFile` notices a truncation as a size below that of the previous check. An `fallocate` at the file's end, between the truncation and the next check,
restored a larger size. So did a write to the file's last block, or beyond it.

**Fix.** In a file with allocations, every request ends below the file's size. Only an `Extension` raises the size. It appends a marker block with `RWF_APPEND`, which lands at the
true end, raises the size, and reads the marker at the size that it expected. Writes and syncs that finish meanwhile are reported after that read.

**Cost.** Four small operations per extension. Each adds an eighth of the size as a hole, so a file that grows to 1 TiB has about 110. The apparent size is up to an eighth larger.

**Limit.** If the file system refuses the marker or the larger size, because it is full, the request runs as before. A truncation frees space, so that leaves only one between
the refusal and the request.

**Tests.** `test_store_fails_if_it_is_truncated_before_an_allocation`, and `EventLoopTest.FileNoticesTruncationBeforeRequestThatRestoresItsSize`.

**Rejected.**

- A check just before the allocation only narrows the race.
- A size that is set once, to the capacity, exceeds ext4's limit of 16 TiB for large stores, and makes `tar` and `rsync` copy terabytes of zeros.
- The count of allocated blocks also falls by itself on a file system that compresses.
- `SEEK_DATA` takes allocated but unwritten ranges for holes, and tmpfs has no `FIEMAP`.
