# A copy was released while its intact block was unreadable

**Found by** the model that tested the core, by reading the code, and then with injected read errors.

**Symptom.** A drained disk held a block's only intact version, and could not read it for a while. The controller released
that copy, and the block was lost.

**Cause.** A repair source answered `kAbsent` for an unreadable block, as for a corrupt one, and so counted as unable to help.

**Fix.** It answers `kUnreadable`. Reads fail as before, but the source does not count as exhausted, so it is kept and asked
again. The cost is that a drain waits for a permanently unreadable last version until the block is overwritten.

**Tests.** `test_repair_source_with_a_temporary_read_error_is_kept` and
`DamageTest.DrainKeepsUnreadableBlockUntilItIsReadOrOverwritten`. `BlockThatNoCopyHoldsDoesNotStopADrain` used
unreadable blocks for "no copy holds it", and so required this loss. It now corrupts them, with the same assertions.
