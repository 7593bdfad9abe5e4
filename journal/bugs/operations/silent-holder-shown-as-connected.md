# The first `volume show` reported a silent holder as connected

**Found by** the model that listed the known bugs.

**Cause.** An idle client sends a keepalive only every 18 s, so the primary probes it on demand. For the probe's 3 s the fence must
treat the holder as connected, and the report did the same.

**Fix.** The report says that the probe is outstanding, and `volume show` repeats its query until it is not. A live holder costs one
more query, and a silent one 3 s. The fence is unchanged.

**Test.** `test_first_query_shows_that_a_silent_holder_does_not_answer`.
