# A true vouch reports `writes_possibly_lost` (open)

**Found by** an expected-failure test of the known issues. The primary stores a write that never reaches its buddy, and both
crash. The operator truthfully vouches for the buddy. When the primary returns, its tail is reported as possibly lost.

**Why no check can tell.** In a second run, the buddy stores the write and the primary acknowledges it. Both crash before the
primary's watermark is durable, and the buddy's disk is rolled back to before the write. Every disk then has the same content as in
the first run, but an acknowledged write is lost. Any rule is therefore silent in both runs, or reports in both.

**Rejected.** Trusting the vouch hides the only sign of that loss. A durable watermark before each acknowledgement would separate the
runs, but adds a second sync in series to every write, and on the buddy a second round trip.

**Test.** `tests/test_vouch.py::test_true_vouch_reports_no_lost_writes`, an expected failure.
