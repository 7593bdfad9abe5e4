# A short read counted as the end of the file

**Found by** the model that fixed the store's read errors, by reading the code. A FUSE file then reproduced it.

**Symptom.** A read that stopped before a bad sector succeeded, with zeros for the rest. At a start, that ended the log.

**Cause.** `DirectFile` took any read that stopped inside a block, or returned nothing, for the end of the file.

**Fix.** It compares the offset with the file's size, and otherwise reports an I/O error.

**Test.** `test_short_read_before_a_bad_sector_does_not_end_the_log`.
