# A fence of the API outlasted its caller

**Found by** the model that tested the API in partitions. The daemon reached no controller. Its caller timed out, fenced with the command, and attached
again. After the heal, the daemon's fence ended the new attachment.

**Cause.** The daemon checked the caller's connection only before it waited for a leader.

**Fix.** A fence checks it again before each detach.

**Still open.** Other changes are one request to the leader, which may already be in the socket's buffer. The same holds for a detach that has been sent.

**Test.** `test_daemon_without_a_leader_executes_no_fence_whose_caller_has_timed_out`.
