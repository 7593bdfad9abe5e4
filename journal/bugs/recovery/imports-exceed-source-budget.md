# Imports exceed the budget of their source's server

**Status: fixed,** except for a burst after a network stall. The tests are `ImportTest.OfTwoCells*` and `ImportTest.WaitsForTheLeaseOfItsSourceWithoutAFailover`.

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
| The source paces the reads under its own leader's lease, as it does background repairs | Built, as `ExportPacer` |

## The fix

An import's queries carry `kImportFlag`. The source queues their replies and reports `has_export_demand`. Its leader leases a flow to `kExportTarget`, the disk
identifier 0, over the outbound links of the server and its rack. The importer's cell already charges the zone links. The flow has a logged ceiling like any other.
It has no target's clock, so a silent source is charged for a whole lease.

| choice | reason |
| --- | --- |
| Hold replies, not requests | A slow disk would finish the paid reads of all importers at once, and the size of an allocation's answer is unknown before |
| Hold, not refuse | Refusals and retries cost unbudgeted bytes, in proportion to the number of cells |
| An import asks for no handover | A reply can wait for longer than the client's stall detection, which would move the template's primary |
| A separate flow, not the disk's flow to itself | A reservation stays on its links, so an import that began during an export would not be charged to its buddy |
| A reply above one burst pays its excess twice | The importer sizes reads by its own rate, and the allocator reserves only one burst of the source's |

**With real processes** on one machine, three cells imported 40 MiB each at once, at a server budget of 8 MiB/s. Old and new ran alternately, three times each.
The last `volume clone` returned after 6.7 to 6.8 s before, which is 2.2 budgets, and after 17.0 to 17.6 s now, which is 0.85 to 0.88 including the start.

## What remains

The replies share a client connection, which has no send deadline and no acknowledgements. If the source's network stalls, each importer's window, at most 100 ms
of a budget and 2 MiB, leaves its socket together afterwards. `ManyImportsTest.SourceSendsOneWindowIntoAStalledNetwork` is the expected failure: seven cells
leave 172,032 bytes there, where a fill would leave at most 44,953. These were considered from the code, and not built:

| option | against |
| --- | --- |
| Charge the connection's measured bytes, as a fill does | They include the importers' pings, which could use up a small lease |
| Size the importer's window by the rate that it receives | A round trip above 100 ms would shrink the window to one block |
| Acknowledge each reply | It would work, but needs a new frame, and a timeout so that a paused importer does not stop the others |

A template that is an unfinished clone reads its own parent as foreground traffic.
