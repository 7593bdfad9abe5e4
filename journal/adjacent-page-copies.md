# One damaged range can hit both copies of a page (open)

**Found by** the model that built the repair of damaged blocks, and recorded as unsolved.

**Symptom.** Two adjacent corrupt blocks quarantine the whole store. Its volumes are rebuilt from their other copies.

**Cause.** A page's second copy directly follows the first.

**Why it is open.** Separating them changes the layout of page segments, and every pointer would have to say which layout it
has. That was not built. If the range is unreadable and not corrupt, the store is no longer quarantined.

**Test.** `test_store_survives_two_adjacent_damaged_blocks` is an expected failure.
