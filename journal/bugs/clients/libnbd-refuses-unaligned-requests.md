# libnbd refused the unaligned requests that the manual allows

**Found by** the model that tested the clients: `nbdcopy` from a pipe stopped at its first short read.

**Cause.** The gateway serves any alignment, but advertised a minimum block size of 512, which libnbd enforces.

**Fix.** It advertises 1.

**Test.** `test_libnbd_sends_unaligned_requests`.
