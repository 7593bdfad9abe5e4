# The simulator's workload issued a handover permit too early

**Found by** the model that ran simulator sweeps: `--hold-faults` seed 95001877 fenced a standby.

**Cause.** The workload issued the next migration's permit while the source was attached and the destination's first write was stalled.
As docs/nbd.md states, that only renews the unused permit, which the write then uses up.

**Fix.** The workload waits until the source has left or the destination has written. The product and the checkers are unchanged.

**Test.** `test_renewed_permit_admits_no_client_after_its_handover` covers the product's rule. The seed passes, but with another trace.
