# A detach waited behind a partial write of a damaged block

**Found by** the simulator ([gateway-stalls.md](../../decisions/gateway-stalls.md)), whose fix covered only the writes of a lost connection.

**Symptom.** A partial write waited for an absent copy until its timeout, which is 30 minutes in a gateway. An attach, a detach or
a new client's claim waited for it, and every later request for that attach or detach.

**Cause.** The primary refused the write as `kUnavailable`, so the client could not tell it from one that waits for a failover.

**Fix.** The refusal is now `kWaitingForRepair`. A claim overtakes such a request, whose next attempt is no different from a later
write. An attach or a detach cannot, because the write would then run under the next attachment. The request instead fails with a
retryable error once it has delayed one for 3 s. Failing it at once was rejected, because a buddy's restart may take less.

**Tests.** `DamageWaitTest.DetachDoesNotWaitBehindAPartialWriteOfADamagedBlock` and
`UnansweredReadTest.ClaimOvertakesAWriteThatAwaitsARepair`.
