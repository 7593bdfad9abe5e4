# Snapshots and clones that a restore lost

## Problem

One of 2,000 schedules (seed 1130000384 at `6a64221`) lost two acknowledged snapshots that were newer than the backup.
One member's link to the controllers was down, so it had no view with their names. The control plane was then
destroyed, and the other member's disk rolled back. The first member still had the blocks, but dropped them as unnamed.

The kind is a decision that users act on while it is only in the control log. I went through the lineage's decisions.

| decision | if a restore forgets it |
| --- | --- |
| A snapshot's name | The snapshot is lost, and with it the inherited blocks of its dependent clones. |
| A clone's independence | The parent snapshot may have been deleted, and the clone would read its unwritten blocks from it. No schedule had found this. |
| The end of a rollback | Nothing. Its entries are in both members' logs, and a restore drops the request. |
| A snapshot's deletion | The snapshot returns, like a deleted volume. No data is lost. |

## Options

| option | outcome |
| --- | --- |
| Put the name into the log entry | Rejected. It would work while a member is cut off from the controllers, but changes the store's format, and prepares and fills would have to carry names. |
| Delay only the command's reply | Rejected. `snapshot list`, a clone or an export could use the name earlier, and after a timeout nothing would say when it is safe. |
| **The change stays invisible until both members report it durable** | Chosen. It costs one disk write's latency and one more append. |
| **A restore names the entries that it finds undecided** | Chosen too. It covers the snapshots of 0.2.0, and members that changed since. Alone it would lose the name. |

Outside a restore, an entry without a name belongs to a deposed primary or a cancelled request, and is still dropped.
`restored_sequence` separates the two cases. The primary used to report only its newest undecided entry, whose decision
dropped all earlier ones. It now reports the oldest.

The price is that a snapshot now times out while the buddy reaches no controller, although the pair serves.
