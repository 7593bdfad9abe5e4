# A detach could not be repeated after a timeout

**Found by** the model that tested the clients. The retry failed with `kFailedPrecondition`, and the volume stayed
attached.

**Cause.** The session refused every request once a detach had been submitted.

**Fix.** It accepts another detach when none is pending. Other requests stay refused, because the first detach may
still take effect.

**Test.** `tests/test_client_library_calls.py::test_detach_can_be_repeated_after_a_timeout`.
