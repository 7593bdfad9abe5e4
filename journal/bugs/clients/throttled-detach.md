# A detach waited for the volume's rate limit

**Found by** the model that tested the clients. QEMU could not start on a second gateway just after the holder had
exited.

**Cause.** The detach waited out the debt of the last write, so the next client found a connected holder.

**Fix.** The limits apply only to I/O.

**Test.** `tests/test_rate_limits.py::test_detach_does_not_wait_for_the_limit`.
