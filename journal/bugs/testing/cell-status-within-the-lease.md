# A cell without etcd answered a test's status request

**Found by** CI, on an idle machine.

**Symptom.** `test_silent_cell_delays_no_other_cell` paused the root cell's etcd, and `status` still reported that cell as known.

**Cause.** A leader answers for `kLeadershipTimeout`, 1 s, after its last append began. In a probe, ten requests in the first
0.67 s after the pause had an answer, and the one at 0.72 s had none. The test's failover and four commands usually outlast the
lease, but need not on an idle machine.

**Fix.** The test takes its one sample no sooner than 1 s after the pause. Polling would also have accepted a longer lease.
