# After a false vouch, a copy could lack a block unnoticed

**Found by** Spin, as the three counterexamples of [restart-proofs.md](../../decisions/restart-proofs.md). It was never seen on real processes.

**Cause.** A fill skips a block that a committed entry has overwritten. If a false vouch loses that entry, the target
lacks both versions.

| counterexample | rule |
| --- | --- |
| The absent buddy has the entry only in its tail, so it passes the check and drops it | Each frame names its source's watermark. The target records it, and the check counts it as applied |
| The vouched member is itself being filled by the old pair | A restarted member refuses a frame whose watermark exceeds its log |
| A delayed prepare applies the entry after the check | The product already refused prepares below the view that precedes a check. Only the model lacked that |

**Attempts.** Letting a member report a fill only once its watermark has reached the source's passes the model too. But an
incomplete primary leaves its tail uncommitted until its fill ends, so that wait could deadlock.

With the recorded watermark, the model's durability check failed at first. It counted a diverged copy's applied write as
stored, but not one in its tail, although the server keeps both. It now counts both. As after any divergence, the volume has
one usable copy until it is rebuilt.

**Tests.** `FillReceiverTest.CopyHasDivergedIfItsFillDependsOnALostEntry`,
`FillReceiverTest.RestartedMemberRefusesAFillThatDependsOnEntriesBeyondItsLog`, and `scripts/check-model`, which removes
each of the three rules.
