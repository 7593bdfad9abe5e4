# A slow etcd has no finding

A model that reviewed the status found that a slow etcd disk delays every failover under the verdict `healthy`.

**Cause.** The verdict knew only whether each member answers.

**Fix.** The leader appends at least ten times a second, so it reports `etcd_slow` once no append has been timely for 5 s.
The first threshold was the stall bound's 300 ms. That warns only when the bound is already lost, so it is now half of that.

**Tests.** `VerdictTest.SlowLogHasFindingUntilItRecovers`.
