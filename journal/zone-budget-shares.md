# The zone budget across cells

[cells.md](cells.md#the-zones-budget) chose durable shares that are lowered before they are raised. This entry records what changed when they were built.

| design | built | reason |
| --- | --- | --- |
| Epochs in both directions, and a charge falls only from a report that has seen the latest answer | None. `charge = max(share, min(charge, held))` | The link orders each cell's reports, and a report follows the previous answer's effects |
| A restored root raises no share until its rebuild ends | It charges every cell the whole budget | The usual rule then does the same |
| *Held* is the highest share of the last 13 s | The highest use of the last 13 s, or the present share | An idle cell lends at once. A busy cell has 91% after 6 s in the unit test, against 16 s (computed) |
| The allocator gets the product as its zone budget | It gets the share beside the operator's budget | Frozen sources then count in full without a special case, and a transfer rewrites no rate ceiling |
| Shares follow seven priorities, then the backlog | Two classes, then the number of servers | Each transfer of a used share leaves it unused for 13 s. Backlogs and priorities change every second, so a zone's heal would keep losing budget. Not built |
| A share is lowered at once | After its target has been lower for 3 s | The first cell to begin a zone's heal would borrow everything, and need 13 s to return it |

A cell also reports what its silent sources may still send, and gets that on top of its part. Otherwise a zone outage during a heal could
leave a cell a share that they fill entirely.

## The model

`models/cell_shares.pml` has two cells and a budget of two units, and lets the root choose any target. It has 6.7 million states, and takes 19 s. Each of nine removed
rules gives a counterexample. One was not in the design: *held* must include the logged share, because the cell may start to use it while a lower answer is in flight.

The model takes the link's order as given, also across a restore of the root. Three cells were not explored.

## Wrong guesses

- That the cells which report can simply divide what the absent ones leave. After a restore of the root that is nothing, so the first version lowered every
  share to 0 while one cell was down. The ledger now changes no share in that state.
