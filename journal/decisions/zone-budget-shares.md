# The zone budget across cells

[cells.md](cells.md#the-zones-budget) chose durable shares that are lowered before they are raised. This entry records what changed when they were built.

| design | built | reason |
| --- | --- | --- |
| Epochs in both directions, and a charge falls only from a report that has seen the latest answer | None. `charge = max(share, min(charge, held))` | The link orders each cell's reports, and a report follows the previous answer's effects |
| A restored root raises no share until its rebuild ends | It charges every cell the whole budget | The usual rule then does the same |
| *Held* is the highest share of the last 13 s | The rates that are reserved now, or the present share | See below |
| The allocator gets the product as its zone budget | It gets the share beside the operator's budget | Frozen sources then count in full without a special case, and a transfer rewrites no rate ceiling |
| Shares follow seven priorities, then the backlog | Two classes, then the number of servers | Backlogs and priorities change every second, and each transfer leaves a share unused for a moment. A cell that finishes early lends its part anyway. Not built |

A cell also reports what its silent sources may still send, and gets that on top of its part. Otherwise a zone outage during a heal could
leave a cell a share that they fill entirely.

## No window between two owners

The first version kept a used share for 13 s after its decrease, so that no window of 10 s could contain both owners' traffic (`c0ed632b`). It also lowered a
share only after 3 s, so that the first cell to begin a zone's heal would not borrow what the others were about to need.

That version healed three simulated cells in 28 s, where the goal was 27.9 s: the last cell could not borrow from the finished ones in time. The wait is needless. If the
rates add up to the budget at every instant, so do the bytes in every window. The allocator relies on that within a cell, and already charges bursts and frozen sources
as rates. So a cell now reports its reserved rates, and both delays and the class that tracked the window are gone.

A moving share does not give each holder a burst of its own. `FillPacer`'s buckets start empty, and fill only under a lease. So a window carries at most the
integral of the leased rates, plus what the buckets held at its start: 100 ms of the rates of that one instant, and one block per flow. The cells' allowances at that
instant cover this, as the one allocator's do when it moves a rate between flows.

`CellBudgetTest.ShareThatKeepsMovingStaysWithinTheBudget` moves the demand among three cells every 2 to 6 s, with clocks that are 4% fast. The busiest window had 82% of the
budget, including headers. Each transfer leaves the share unused for a second or more, so transfers lower the sum.

## The model

`models/cell_shares.pml` has two cells and a budget of two units, and lets the root choose any target. It has 2.6 million states, and takes 6 s. Each of nine removed
rules gives a counterexample. One was not in the design: *held* must include the logged share, because the cell may start to use it while a lower answer is in flight.

The model takes the link's order as given, also across a restore of the root. Three cells were not explored.

## Wrong guesses

- That the cells which report can simply divide what the absent ones leave. After a restore of the root that is nothing, so the first version lowered every
  share to 0 while one cell was down. The ledger now changes no share in that state.
