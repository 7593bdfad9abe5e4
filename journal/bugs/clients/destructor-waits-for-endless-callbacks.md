# `~Volume` waits for a callback that submits without end

**Found by** the model that tested the clients. A callback that writes again after every error, also after
`kFailedPrecondition`, keeps the destructor from returning.

**Cause.** The destructor waits for each callback, because a callback may use its volume.

**Not fixed.** Each submission must get its callback exactly once, and this callback then uses the volume again. So the
destructor can either return and leave the callback a destroyed object, which was the earlier crash, or drop a callback,
which would hang a correct program with a bounded number of retries. The library cannot tell that program from this one.

**Test.** `test_destructor_returns_although_a_callback_resubmits_after_every_error`, an expected failure.
