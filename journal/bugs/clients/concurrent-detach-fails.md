# One of two concurrent `detach()` calls failed at once

**Found by** the model that tested the clients. The call threw `kFailedPrecondition`, which the header defines as "has been detached", while
requests were still outstanding. The header promises that every method is thread-safe, and that `detach()` waits for them.

**Cause.** A session accepts [another detach](detach-cannot-be-repeated.md) only when none is pending.

**Fix.** A call that finds a detach pending waits for it, and shares its result, which may be its timeout. A mutex around the call would
instead let the second caller wait for twice `io_timeout`.

**Test.** `test_concurrent_detaches_both_succeed`.
