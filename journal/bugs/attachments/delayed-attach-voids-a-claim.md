# A killed gateway's delayed attach gave the only guest EPERM

**Found by** the simulator, with seed 1733603422. Its checker was then changed to accept it.

**Cause.** The kernel retransmitted a killed gateway's attach after the anonymous guest had got its next claim. The attach
changed the owner, which voided that claim.

**Fix.** If another client has requested the latest claim, the primary refuses a new owner's attach once with a retryable
status. Only a live gateway repeats it. One refusal per attach keeps a stream of readers from starving a writer, so a
gateway that is killed with that repetition delayed can still void a claim. The checker's exemption is removed.

Raising the generation at each claim was not built: a reader would then fence a silent holder.

**Cost.** Such a first write takes one more retry, which waits 5 ms, or 200 ms after other refusals.

**Tests.** `test_anonymous_guest_writes_although_its_killed_gateways_attach_is_delayed`, which fails on de6a1c4, and
`AttachFenceTest.AttachThatMayPrecedeAnotherClaimIsRepeatedOnce`.

## A delayed write has the same effect

Seed 73000481 showed it in a working copy of this change. An anonymous remote guest reconnected while its abandoned connection was
silent. That connection's write arrived after the new claim, and voided it. The first guess, that the claim had overtaken a write
that awaited a repair, was wrong: the trace has no such wait.

A silent holder that recovers and writes after another anonymous client has opened the export sends the same bytes, and that
client must not write. Closing the silent connection at the open [lets a reader end a guest](reader-disconnects-silent-writer.md).
The conclusion that no fix exists overlooked the close that follows an abandoned write.

**Fix.** The next write of a connection that was silent during such an open waits 1 s, and a close discards it unanswered. The new
connection's first write waits up to 3 s for that close. Both are only waits, so no client gains a right to write.

**Cost.** One write of a recovered anonymous holder takes 1 s longer, and its rival's refusal 3 s.

**Tests.** `SilentAnonymousWriterTest.DelayedWriteIsDroppedWithItsConnection` and `FirstWriteWaitsForTheDelayedClose` failed without
the fix, and `test_anonymous_guest_writes_although_its_abandoned_write_is_delayed` is now strict.

**Open.** If the close arrives over 1 s after the write, the gateway has acknowledged that write, and cannot tell that nobody read the
reply. A longer wait only moves the limit. `DelayedWriteIsDroppedAlthoughItsCloseIsLate` is an expected failure.
