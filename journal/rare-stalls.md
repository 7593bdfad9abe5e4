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

## Still open

If both tails of an incomplete pair are damaged, or the partner with the intact one is lost, `start_sequence` still rises. The volume
then waits for a fill of those entries, although the retained copy has them in its own tail.

An incomplete pair whose member with the intact tail reaches no controller waits until it does.

The simulated zero-window probes are at most one retransmission timeout apart. Linux doubles their interval for as long as the window
is full, so a real guest may notice a lost gateway later.
