# A standby could not repeat its detach during an outage

**Found by** the model that tested the clients. While servers and controllers were silent, a library standby's `detach` timed out. The
repeated call failed at once with `kFailedPrecondition`, although the standby was still attached.

**Cause.** A detach may be repeated only with an empty queue, and the [periodic announcement](reader-missed-a-failover.md) had added a request.

**Fix.** A detaching session sends no announcement.

**Test.** `test_standby_repeats_its_detach_while_the_cluster_is_silent`.
