# A read error ended the log

**Found by** the model that tested the store, with a FUSE file system that fails the reads of one range.

**Symptom.** One log segment was unreadable during one start. The store opened at a lower position, and the
acknowledged writes behind that point were gone, also after the errors had ended.

**Cause.** Replay looks for a missing header's second copy, and for its confirmation, only in the rest of the same
segment. It found neither in the unreadable blocks, and took that for the end. The new session then invalidated the rest.

**Fix.** Opening fails with an I/O error, before the new session is written, if the block at the apparent end is unreadable,
or several in the rest of the segment are. The cost is that a permanently bad sector in exactly that block keeps the
store closed.

The same mistake was in two more places, which turned an unreadable data block into a permanent loss:

- The cleaner moved the filler bytes of an unreadable block, and freed the original. It now leaves the block in place.
- Opening replaced the pointer to an unreadable tail block with a damage marker, which a checkpoint stored. The pointer
  now stays.

**First attempt.** Any unreadable block in the rest of the segment failed the opening. The model that tested the core showed
that this broke the promise about one unreadable sector, for one that had never been written. One such block is now
ignored. It can hide a batch only together with a corrupt header, and only if no readable header confirms that batch.

**The simulator** failed 5 of 400 schedules after the fix. Its bad sectors also hit stale data in a reused segment, behind
the log's end, and its durability checker required such a store to open. No store can do that safely, because the
unreadable block at the end could be an acknowledged batch. The simulated operator and the checker now end the errors in
exactly the range that this refusal names, and then require all that they did before.

**Tests.** `StoreIoErrorTest` makes every range of 1, 2, 5 and 32 blocks unreadable for one run, fails each single read,
write and sync of a run, and then checks every block. Two more of its tests cover the cleaner.
