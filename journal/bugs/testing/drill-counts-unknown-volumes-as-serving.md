# The drill's failover time ended while volumes were still unknown

**Found by** the model that reviewed the status changes, from a dashboard test that saw the new state.

**Symptom.** `failover_seconds` could be up to 3 s too low after a silent failure.

**Cause.** A volume with a silent member is `unknown` until its peers confirm the failure. `status --json` includes unknown volumes in
`degraded`, which the drill took as the end of a failover.

**Fix.** The drill records `unknown_volume_count`, and a failover ends only when it is 0. Taking the count out of `degraded` was
rejected, because version 0.2.0 documents the sum, and programs subtract it.

**Test.** `test_unavailable_volume_without_probe_breaks_failover_limit[unknown]`.
