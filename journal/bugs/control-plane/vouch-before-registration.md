# `buddy vouch` released nothing under a new leader

**Found by** the model that tested the operator's tools. It printed that no process waits, and the volumes stayed
unavailable.

**Cause.** It waited for the servers' registrations only after it had released an etcd member.

**Fix.** It always waits until two lists, 2 s apart, are equal.

**Test.** `test_vouch_waits_for_a_server_that_has_not_registered_with_a_new_leader`, which failed without the fix.
