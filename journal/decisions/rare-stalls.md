# Rare schedules

Each fix was applied to the commit at which its seed failed. The four held traces first differ at the faulty step.

| seed | cause | rule | longest stall afterwards |
| --- | --- | --- | --- |
| 1702702076 and 1703900750, `ae103ef` | The simulator's TCP had no zero-window probes. A guest with a full window never learned that its gateway had lost power | Such a sender probes, and gets a reset | 0.1 s, 1.1 s |
| Held 1713704717, `ae103ef` | Jitter shrank the window to about 150 KB/s. It grows after 2 s of one request, but the gateway's timeout was 2 s too, so each repetition of a 1 MiB write started over | That duration is at most 40% of the timeout | 1.5 s |
| Held 1714405413, `ae103ef` | A client left a disk's old address only on `kNotPrimary`. The replaced process still had its role, and answered `kWrongEpoch` | Only a success in the request's epoch or a later one keeps the channel | 0.5 s |
| Held 1681800592, `4f94549` | The complete copy failed one grant as it restarted. For the 5 s of that record, the controller considered only an incomplete retained copy | Completeness precedes past failures, as it did for the last resort | 0.4 s |
| Held 1631000833, `2d33a8e` | A damaged tail raised an incomplete pair's `start_sequence` above the complete retained copy | The partner refuses that log, and proposes its own | 0.9 s |

The first two looked like bugs of snapshots or clones, but only their workload's large writes mattered.

## Rejected options

- **Deferring the member with the damaged tail by 1 s** (`a61a714`). Its partner does not know that the epoch has ended, so it proposes
  nothing meanwhile. The refused prepare tells it, and needs no timeout.
- **Refusing a damaged tail in every pair.** A pair with a complete member would then depend on the partner's path to the controller,
  and would gain only an earlier repair.
- **Closing a channel as soon as its disk has a new address.** A restored control plane can name an outdated address, and a serving
  pair must not depend on it.

## A buddy without a view

The refusal of a more damaged log first took the pair's completeness from the candidate's view. A new buddy that reaches no
controller has no view, so it refused a complete primary and could not propose either: a scenario's write timed out after 50 s.
The prepare now carries the completeness from the proposer's view, whose epoch the grant has confirmed.

## State that outlived its check

These seeds failed at `7250474`. All were product bugs, and no checker changed.

| seed | cause | rule |
| --- | --- | --- |
| 1738201489 | A read was fenced only on arrival. It waited for the disk through a forced attach, and returned the new holder's write | A query is refused as retryable if the generation has changed |
| Held 1755905155 | A confirmation dropped an absent copy whose coverage was redundant. It had the only intact version of a block | Every absent copy is kept, and the usual rules remove it |
| Held 1755203817 | A replaced member's proposal waited for a hung disk. A fill applied its tail, and the commit failed a `CHECK` | A watermark above `start_sequence` ends the proposal |
| Held 1760001638 and 1756106914 | One controller had heard a position, and another admitted the disk after a rollback below it. The first later led, and retired the disk at its next restart | An unrecorded position lasts until the next admission |
| 1735401545 | The answer to an expired lookup finished a later lookup, after the name had been reused | The client discards one answer for each expired request |

- Repeating the whole fence check at the end of a read would also refuse slow reads whose client has since raised its connection number.
- A confirmation cannot test for damage itself, because the damage reports may still be queued for the log.
- Keeping every absent copy at first also kept lost copies of intact pairs, so a clone never became independent (1 of 3,600 restore
  schedules). Applying the confirmation now erases them.

## Seven failures at 7250474

| seed | cause | rule | afterwards |
| --- | --- | --- | --- |
| Held 1759506302 | A restarted member's commit first releases a redundant copy. The planner reserved that copy again before every repetition, without a bound | No reservation until the next grant, for at most one attempt timeout | 0.8 s |
| Held 1754003977 | Four of the primary's six links were slow, so its 0.3 ms link counted as no better than the pair's 1 s | With a backlog and an incomplete partner, a measured timely link counts as healthy | 1.2 s |
| Held 1755904439 | After four failed or useless attempts, the writes reached the new primary 3 ms before its view. The refusal and a probe cost two more round trips | The proposer holds requests of its epoch for up to one maximal round trip | 4.9 s, with the rule in that epoch only |
| Restore 1779000178 | An old view brought back the limit of a copy that had since been checked, prepared and released. The copy then counted as diverged | A later prepare outdates a limit without a record too, except the limit 0 that marks a divergence | Released |
| Held 1753906492 | Checker: five snapshots of one volume share a queue. It served 1.9 MiB over a jittery link, and each handle was timed alone | Above 128 queued blocks, the oldest request's success is progress for all of them | 2.5 s |
| Held 1759503932 | Schedule: it waited for requests under a budget of 0, after a late wipe had left no complete member | It resumes re-copy for such a volume | Converges |
| 1733603422 | Checker: a killed gateway's attach for an anonymous guest's first write arrived after that guest's next handshake. The documented refusal was therefore `EPERM` | Accepted if no write of that guest has succeeded | Passes |

The first guess for 1753906492 was that the delay to the buddy had shrunk the snapshots' window. Ignoring that delay left the
trace unchanged: the jitter was on the client's own link.

In 1755904439, one attempt failed because a link with a round trip of about 300 ms counted as silent after 160 ms. That remains.

Trusting a timely link beside a complete partner failed `FailoverAndFailedRejoinFitTheStallBound` and
`BurstOnSaturatedNetworkFinishes`. The second also failed with the trust limited to a congested partner, or to one without a timely
link. So if both members are complete and most links of both are slow, a backlog can still miss the bound.

## Still open

If both tails of an incomplete pair are damaged, or the partner with the intact one is lost, `start_sequence` still rises. The volume
then waits for a fill of those entries, although the retained copy has them in its own tail.

See [damaged-tail-waits.md](../bugs/replication/damaged-tail-waits.md).

The simulated zero-window probes are at most one retransmission timeout apart. Linux doubles their interval for as long as the window
is full, so a real guest may notice a lost gateway later.
