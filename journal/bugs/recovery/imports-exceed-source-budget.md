# Imports exceed the budget of their source's server

**Status: open.** `ImportTest.OfTwoCellsStayWithinTheBudgetOfTheSourceServer` is its expected failure.

**Found** by reading `LinkUsage::get_import_path`. The importing cell leases the rate on its own servers and racks, and on the zone links. The source's server and rack belong to
another cell's allocator, which knows nothing of the import. The reads use the client port, so `BudgetChecker` does not count them either.

**Effect.** With N importing cells, the template's primary sends up to N server budgets, beside its own re-copy. In the test, two imports take 1.56 times its budget in 10 s.
Each import still has at most 2 MiB in flight and obeys the template's IOPS and bandwidth limits. The source's disk schedules it like a client of that volume.

| option | verdict |
| --- | --- |
| One import of a snapshot at a time | Still two budgets while the source also heals, and 40 cells would wait in turn |
| Divide the importer's rate by the number of cells | The same, and a lone import takes 40 times as long |
| The importer's leader gets a lease from the source's leader | The allocator reuses a rate after its sender's heartbeat has acknowledged the decrease. That sender would be in another cell |
| Reserve a part of every server's budget | Slows every heal for a rare case |
| The source paces the reads under its own leader's lease, as it does background repairs | The right fix. Not built |

The last option needs a flag on the import's reads, a demand in the server's messages, and a flow without a target disk. The allocator, the logged ceilings and
the charge for frozen sources all identify a flow by two disks of one cell, and the flow from a disk to itself already means its own import.
