# A second restore of one backup left no leader

**Found by** the models that tested the operator's tools and snapshots. When a script ran the runbook's steps without
a pause, both restores chose the same term, and so the same volume identifiers.

**Cause.** The term came from the servers that had already reconnected.

**Fix.** The restore waits 2 s for the servers. A server that reports a later term before `control confirm` makes the
log restore itself again, above that term. Volume identifiers start at a random offset, which separates two restores
that know nothing of each other.

**Attempts and wrong guesses.** Waiting alone does not cover a server that is paused or down.

**Test.** `tests/test_restore.py::test_second_restore_of_one_backup_continues_above_the_first`.
