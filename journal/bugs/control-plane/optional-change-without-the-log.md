# An optional swap stopped healthy volumes for an outage of etcd

**Found by** the model that checked the clients' record. etcd lost its majority while the leader returned the primaries to a restarted
server. Volumes without any fault of their own served nothing until etcd was back.

**Cause.** The leader granted a change for up to 1 s after its last append. The proposer ends the serving epoch at its prepare, and
only the commit starts the next one.

**Fix.** A grant for a pair that still serves is sent only after an append that began after the report
(`Reconfigurator::send_grant_after_append`). A pair whose client has a backlog gets its grant at once, like any failover.

**Cost.** Each swap, rejoin and move begins one append later. The pair serves meanwhile, and all waiting grants share that append.

**Left.** If the log fails between that append and the commit, which is normally a few milliseconds, those volumes still wait for it.
On four overloaded cores, the original script still stopped one volume in one of two runs.
The pair would have to resume without knowing whether its commit was logged. `models/old_disk.pml` has both variants, and Spin refutes them:

| variant | counterexample |
| --- | --- |
| `RESUME_MOVE`: the proposer serves with its new buddy | The replaced member is still recorded as complete, lacks the new writes, and can propose |
| `RESUME_SWAP`: the same two members serve in their new roles | It needs an old image of the former primary's disk, and passes without one. The image has an unacknowledged entry that the swap dropped, and its log is as long as the one with the acknowledged entry of that sequence. Only the commit records the store positions that reveal such an image |

A swap could resume if a restarted proposer's log were also compared by its epoch. That was not built: the pair would still acknowledge
writes under a number that is not the volume's, which the first promise excludes, and moves would keep the fault.

**Tests.** `OptionalChangeTest.VolumeServesIfTheLogFailsBeforeTheGrant`. `VolumeServesIfTheLogFailsBetweenTheGrantAndTheCommit` is an
expected failure.
