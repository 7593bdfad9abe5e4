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

No fix exists without a tag. A silent holder that recovers and writes after another anonymous client has opened the export gives the
same input, and that client must not write. Closing the silent connection at the open
[lets a reader end a guest](reader-disconnects-silent-writer.md).
`test_anonymous_guest_writes_although_its_abandoned_write_is_delayed` is an expected failure.
