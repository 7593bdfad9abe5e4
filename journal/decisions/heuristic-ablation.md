# Which rules of failover and flow control are needed

## Method

Forty rules were switched off one at a time. Each variant ran the simulator's scenarios of overload, fairness, low bandwidth, storms, churn and the
stall bound with their usual seeds. Those that broke no scenario were candidates. Eight of them were then removed together, and compared with the
original on ten further seeds of the scenarios and on 2,500 fault schedules with `--hold-faults` from seed 20000.

## Needed

| without | what fails |
| --- | --- |
| The burst beyond a window | `OverloadTest.QueueOfSecondsClosesNoConnection` |
| Small parts in a congested window | A quiet volume's latency is 6.8 and 7.2 ms against a limit of 6.1 ms, and a throughput 33 against 45 |
| Pacing | 7.1 and 7.4 ms, and 35 |
| The common drain | 29 ms against 6.2 ms in a long overload |
| The decay of an unused window | `LowBandwidthTest.FailoverDirectlyAfterAnOverloadFitsTheStallBound` |
| Growth ahead of the load; the exemption of a lone attempt; the memory of a link that has just recovered; probes of all candidates | `OverloadTest.LongRoundTripDoesNotLimitWritesInFlight` |
| The restart after a loss; either rule for overdue attempts | `OverloadTest.BurstOnSaturatedNetworkFinishes` |
| Growth for an overdue request | `OverloadTest.LargeWriteKeepsStallBoundAfterRoundTripRises` |
| A prepare's longer timeout on a slow link | `OverloadTest.PrepareOutlastsASilenceOfALinkThatWasLagging` |
| A new link's expected round trip | A stall of 5.2 s |
| A move to a faster disk during an overload | `ChurnTest.VolumesLeaveServersThatStaySlowThroughAnOverload` |
| Any timely link for a backlog; preempting a slow proposer | `LowBandwidthTest.FailoverAndFailedRejoinFitTheStallBound` |
| Trusting a measured link | `StallBoundTest.OnlyCompleteMemberWithABacklogUsesItsOnlyTimelyLink` |
| No swap in a slow pair | `StormTest.BacklogOnEveryDiskCausesNoReconfiguration` |

## The eight candidates

With and without them, all 2,500 schedules passed, and the longest stall was 3.0 s.

| rule | result | verdict |
| --- | --- | --- |
| A client with a backlog needs no second witness | No change | Deleted |
| A complaint is ignored while the primary waits for a silent buddy | No change | Deleted |
| A backlog prolongs the pause of bursts | No change | Deleted |
| An eighth of the time in the server counts as a queue; a standing queue needs four late replies | Without both, a backlog on every disk moved pairs in 5 of 20 runs instead of 1. With both, in 1 of 60, as in the original | Kept |
| The mean latency forgets a pause at once | The scenarios did not change, but the two heals with mixed sizes did: a stall of 8.1 s, and a p99 of 3.1 s | Kept |
| Refusals are spaced by the number of waiting volumes | The scenarios have too few volumes to reach it | Kept |
| A prepare's timeout grows with each repeated failure | No stall changed. It alone lets a tail finish on a link that is outside the bound | Kept |

**One seed is too little.** Three of these eight had broken nothing in the first round, and were needed. So the other twelve rules without a failing scenario stayed. Most have
a unit test of a case that no scenario reaches.

## Rules that were tried and not added

Both came from runs on machines whose hosts took two thirds of their processor time.

| rule | simulation | reconfigurations without it | with it |
| --- | --- | --- | --- |
| A client whose link to the buddy was recently late awaits the whole detection time | 36 volumes for 20 s. Each link to the client delivers in batches, 300 or 600 ms apart on average. Two seeds | 4, 3; 10, 12 | 3, 15; 6, 24 |
| A disk that two partners displace is held down for all its volumes | 144 volumes for 100 s. The links to two of nine servers do the same, 300 or 800 ms apart | 69, 71; 128, 108 | 69, 71; 152, 149 |

Such links are silent for 2 s often enough that the stall bound itself demands the moves.

## Tests that depend on their seed

| test | failures | cause |
| --- | --- | --- |
| `StallBoundTest.LargeReadsFitOverAnIdleLinkWithJitter` | 1 of 30 | Not established. A low base delay is the suspect |
| `LowBandwidthTest.FailoverDirectlyAfterAnOverloadFitsTheStallBound` | 1 of 200 | Two lagging candidates are abandoned, and then the impaired proposer keeps its grant |
| `StormTest.ZoneOutageSpreadsEmptyBuddiesEvenly` | 13 of 20 | It expects equal counts, and buddies are chosen by their measured load |
