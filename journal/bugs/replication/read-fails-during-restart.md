# A read failed while the copy with the intact block restarted

**Found by** a model that reviewed the clone workload's results, and recorded it as unsolved.

**Symptom.** Both members had lost a block, and a retained copy had it intact. During a restart of that copy's server,
a read of the block failed with `EIO`.

**Cause.** A read waited for an absent copy only until the pair was rebuilt. After that, an absence of any length failed it.

**Fix.** The primary notes when it finds a source of a damaged copy unreachable, and reads wait for `server_wait_seconds`
from then. The cost is that a read of such a block can wait that long, 15 minutes by default, before it fails. A new primary
starts the wait again.

**Not chosen.** Waiting until the copy returns or is removed, which would stall a guest without a limit.

**Test.** `DamageTest.ReadAfterRebuildWaitsForRestartingCopy`.
