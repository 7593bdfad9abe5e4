# Clones of a volume with an IOPS limit completed no read

**Found by** the model that followed up on reports. 48 clones with 32 outstanding reads each got no reply at all,
and changed their members without end.

**Cause.** A server applied the parent's limit to the parent reads of all its clones, in one queue. Each read
reached the front just after its query had been refused as overdue, and the retry queued again.

**Fix.** A server ignores the parent's limits. Those reads are the clone's I/O, which the clone's own limits bound
at its client.

**Test.** `tests/test_rate_limits.py::test_limit_of_the_parent_does_not_apply_to_a_clone`.
