# The independent check counted QEMU's backoff as a stall

**Found by** the test suite on a loaded machine. After `kill_every_process`, only the QEMU guests stalled, for 7.1 s.

**Cause.** Their gateway started after the cluster. QEMU retries after 1, 3, 7 and 15 s, which fits a start of about 8
s. That is inferred from the times.

**Fix.** The gateway starts first. The bound and the time from which it counts are unchanged.
