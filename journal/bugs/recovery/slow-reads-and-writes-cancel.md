# A throttled disk was confirmed late, or never

**Found** when `scenarios/slow-servers.toml` missed its p99 goal with seed 102. In 16 repetitions on a busy machine, the lossy link was always confirmed after 18 to 21 s. The disk took
35 to 79 s, and once was not confirmed in two minutes. The affected volumes' p99 was then 2.6 s.

**Wrong guess:** that the rule for saturated disks left it unjudged. A trace of the leader's ratings in six runs had no such second.

**Cause.** A disk at a rate limit is fast while it has little to do. As failovers took its volumes and the test load began and ended, it was slow in its reads for 10 to 20 s, and then in
its writes. Each had its own score, and each normal second cancelled a slow one, although the other indicator was 50 times its peers' at that time.

**Fix.** Both scores follow the worse of the two ratings. Replayed on the six traces, that confirms the disk after 35 to 47 s instead of 35 to 73 s. No healthy disk had any score under
either rule. In six new runs with the fix, the disk was confirmed after 35 to 42 s, and no other server.
The run without a confirmation had no trace, so its cause is inferred.

**Rejected:** ignoring normal ratings at a lower load than that of the slow ones. The bursts of a healthy disk would then add up.

**Left.** The affected volumes' p99 was 156 ms in one run although the disk was confirmed after 40 s, and its server still took 25 writes/s. Two of that run's volumes had both
members on the two faulty servers. Such a volume leaves the first suspect, and cannot leave the second, which then has its only complete copy. That is probably the cause, but the drill does not record the volumes' members.
