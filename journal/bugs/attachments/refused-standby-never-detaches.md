# A standby whose write was refused kept the volume from everyone

**Found by** the model that tested the clients. After `allow-handover --revoke` and a refused write, both clients
detached, and every attach was still refused.

**Cause.** The refusal closed the standby's session, and a closed session sends no detach. The primary still counted
it as a user.

**Fix.** The refusal fails the waiting requests, as a timeout does, and the session stays a standby.

**Attempts and wrong guesses.** The first fix also failed a detach that was queued behind the refused write.

**Test.** `tests/test_client_library_calls.py::test_detached_standby_frees_the_volume`.
