# The client's window took a longer path for a queue

**Still open.** The fix below made other cases worse, and was [undone](../../decisions/queue-or-path.md). Only the change to the bench remains.

**Found by** the models that tested the limits and checked the record, and by the review of the design. A round trip of 1.1 s became a wait of 57 s. A failover to a path that was 10 ms longer stalled a writer
for 8.2 s, and a write of 1 MiB took 5.5 s in a failover on links of 150 ms. Minimum rates that exceeded a link built a queue of 6 s.

**Cause.** The base delay could rise only at the minimum rate, and only below 1 s. That rate was multiplied by the current latency. The bulk window kept the former pair's base.

**Fix.** A delay that a decrease does not lower is the path's. [The decision](../../decisions/queue-or-path.md) has the rules, the numbers and the failed attempts.

**Rerun,** once each. The failover's longest write took 0.2 s, and the write of 1 MiB 3.8 s, both before the last change to the rule for a loss. At 1.1 s the longest request took 20 s, before the last change to the rule for an overdue attempt. So that case is only better.

**Cost.** A volume with a backlog of over 2 s has no minimum rate in a queue. No format or message changed.

**Tests.** `LongerPathTest`, `FairnessTest.MinimumRatesOfOrdinaryVolumesExceedLink`, which again limits the longest latency, and `test_round_trip_of_over_a_second_is_not_multiplied`. Each failed or exceeded its
new limit without the fix, except the scenario with a varying round trip, which guards against the fix, and the one with an initial delay, which is a known miss.

**The bench** had reported a full backlog and a request's wait as one figure. It now prints both beside the stall, which is unchanged.
