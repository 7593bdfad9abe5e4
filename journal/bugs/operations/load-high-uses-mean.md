# `load_high` misses one busy server

The model that read the history found that one server can saturate before `load_high` warns.

**Cause.** The finding scaled the mean utilization.

**Fix.** It adds an equal share of the largest zone's load to the busiest disk's. An even load has the same threshold as before.
Links and shared cores are still not measured.

**Tests.** `VerdictTest.OneBusyServerRaisesLoadHigh`.
