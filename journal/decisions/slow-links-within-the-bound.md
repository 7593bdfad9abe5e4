# Four suspected stalls on slow links

**Found by** the models that ran simulator sweeps and reviewed the stall bound. None had a test. All results are simulated, and all tests are
cases of `StallBoundTest`.

## A candidate that needs a handshake

The bound's sum has no handshake. With every latency near its limit and a single candidate without a link, the stall was 6.2 s, and 7.1 s
if the leader failed too. The new link counted as silent after 150 ms, so its proposer abandoned the grant.

**Fix.** A new link's first timeout follows the fastest of the server's other links. The stalls are now 5.3 and 6.2 s, and fit the bound with a fast log
(`HandshakeOnASlowNetworkDoesNotFailTheOnlyCandidate`). On such a network, an unreachable candidate without a link costs up to 1 s instead of 150 ms.

| further attempt | result |
| --- | --- |
| The same also after late round trips | `BurstOnSaturatedNetworkCausesNoReconfiguration` fails |
| A stalled pair sends its prepare before the link's first echo | 5.01 and 5.9 s. Not kept, because it still misses the bound |

**Open.** `FailoverFitsNearTheLatencyLimitsIfTheOnlyCandidateNeedsAHandshake` is an expected failure.

## Links that become slow during a failover

A round trip that jumps to 390 ms first counts as a silence, which can waste an attempt. `FailoverFitsIfEveryLinkBecomesSlowAroundTheFault`
tries 30 combinations, with the log and the disks near their limits. The longest stall was 3.7 s, so this alone does not break the bound.

## A write that needs 2 s on every link

The only complete member's links carry 115 KB/s, and the client writes 228 KiB. Sixteen seeds took 6 to over 60 s. Pings wait behind the prepare's
tail, so each candidate counts as silent, and the next one gets the same tail. The simulator delivers 64 KiB at once, which adds to that.
Such a queue is outside the bound's conditions, but the write could finish in 2 s.

| attempt | result |
| --- | --- |
| A silence ends no prepare with over 64 KiB before its deadline | 4.8 to 10.9 s. Not kept: under load, every lost candidate would cost 2 s |
| The same, only after a candidate has failed twice | 9.5 to 37 s |
| The primary does not refuse a logged write after 3 s | No change in the first seeds |

**Open.** `LargeWriteFitsAlthoughEveryLinkOfTheOnlyCompleteMemberIsSlow` is an expected failure.

## Large reads over a link with jitter

In one random schedule, five reads of 384 KiB had run at the bulk window's minimum rate, for over 5 s. `LargeReadsFitOverAnIdleLinkWithJitter` repeats
such reads ten times under each of five kinds of jitter, and stays within the bound. So jitter alone does not reproduce it. The test reads the volume,
not its snapshots, and has none of that schedule's other faults.
