# Damage to the last batch looks like a torn write (open)

**Found by** the models that built and reviewed the store, and recorded as unsolved.

**Symptom.** A server crashes within about a second of its last write, and that write's block is then corrupted. The store
opens without it. If the partner is absent and an operator vouches for the disk, a read returns the older data.

**Cause.** A write is acknowledged after one durable write. An acknowledged batch with a corrupt block, and a torn batch that
was never acknowledged, can therefore leave the same bytes.

**Why it is open.** Recovery alone cannot fix it. Keeping such a batch as damaged would, after an ordinary power loss and the
loss of the partner, replace an intact acknowledged block with `EIO`. The remaining fix is to acknowledge only after a second
durable write has confirmed the first, which adds one to every lone write. Neither was built.

**Test.** `test_damaged_last_write_is_not_reverted_by_a_vouch` is an expected failure.
