# A read waits behind writes that fail for lack of space

**Found by** the model that fixed [the restart of a full buddy](full-buddy-restart.md). Its end-to-end test still timed out, although
the pair had a new configuration after 0.2 s.

**Symptom.** A guest has many writes queued for a volume with a full member. A later read of another block waits until they have all
failed, about 3 s per MiB.

**Cause.** The primary holds each write for 3 s. Its attempt fills the client's window for 1 s, and the oldest ready request, the next
write, then takes the window again.

**Open, after a failed attempt.** For 3 s after each `ENOSPC`, the client sent other requests first. The test passed twice, and then
timed out again while the writes failed at the old pace. So the read waits elsewhere too, perhaps in the gateway's input. The change was undone.

**A wrong test.** The simulated one also restarted both members, 0.6 s after a disk had become full that had not yet allocated its
reserve for tails. So it failed because the pair never resumed. With that corrected, it passed even without the fix, so it was removed.

**Test.** `test_volume_with_a_full_buddy_serves_after_a_restart`.
