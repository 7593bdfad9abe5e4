# The watchdog interrupted a slow election

The project's own measurements showed it ([controller-takeover.md](../../decisions/controller-takeover.md)). 50 ms after asking one follower to campaign, the
watchdog asked the other, although the first only waited for syncs.

**Wrong guess:** that no status tells a slow election from a lost one. The candidate's does not, but the voter's does. It
names the old leader until the vote request arrives, which the candidate sends after its sync.

**Fix.** The watchdog measures that delay, and then waits twice as long again, plus the 50 ms. On fast disks nothing changes.

With real members, 80 ms added to each sync of the followers' logs, and the leader paused, three runs each at a load
average near 65:

| build | Raft terms | first commit |
| --- | --- | --- |
| Before | 2, 2, 3 | 0.56, 0.72, 1.53 s |
| After | 1, 1, 3 | 0.48, 0.54, 0.59 s |

So an election can still be interrupted, for example if the voter's disk is much slower than the candidate's. The cause
in the third run was not examined.

**Test.** `LeaderWatchdogTest.LetsASlowElectionFinish`. Its mock voter now learns of the election after the candidate's sync.
