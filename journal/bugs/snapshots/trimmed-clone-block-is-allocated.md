# A dependent clone reported its trimmed blocks as data

**Found by** the model that tested snapshots and clones. `base:allocation` showed no hole after a trim, and a
rollback wrote such blocks as data.

**Cause.** A block without data in the clone took the parent's status, whether it was unwritten or zeroed.

**Fix.** The query first scans which blocks have a version in the clone. Only the others take the parent's status.

**Attempts and wrong guesses.** Scanning after the allocation would take a block that is written between the two for
a zeroed one.

**Test.** `tests/test_clone_allocation.py`.
