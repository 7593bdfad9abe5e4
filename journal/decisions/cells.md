# Cells

This began as a design. The sections on the link, names and restores describe what was built, and the last section lists how that differs from the design. Figures are marked *real* (one run of 0.3.0
on separate machines), *model* (earlier studies with the fleet simulator, on a loaded machine) or *computed*. None was measured for this entry.

## Problem

One leader thread makes two exchanges for each volume that fails over. Its profile is flat, so tuning does not reach the goal: after
a zone is cut off with every leader in it, 99% of the affected volumes resume within 0.75 s and all within 1.5 s, at any size.

| design | stall of 99%, s: leader survives | leader is lost | source |
| --- | --- | --- | --- |
| One leader, 2,010 servers | 1.75 | | real |
| One leader, 2,000; 10,000 servers | 1.55; over 14 | 1.9; over 14 | model |
| With socket threads, heartbeats per rack and routes from members | 1.07; 6.7 | 1.67; 9.4 | model |
| One log record per outage, with standby buddies | 0.25; 0.54 | 0.44-0.64; 1.79 | model |
| One cell of 250 servers | 0.42-0.44 | 0.43-0.75 | model |
| One cell of 500 servers | 0.46-0.47 | 0.56-0.87 | model |

Standby buddies change the replication protocol and both of its models. Cells change neither. The cell rows are of one cell alone, so
they say nothing about what cells share. Only 250 servers meet the goal in every modelled run, so that is the size to aim for.

## The design in short

- A **cell** is today's cluster, in whole racks of all three zones: three controllers, an etcd, a log, terms and a random `cluster_id`.
  All copies of a volume are in one cell. Cells have the numbers 0 to 255, which are never reused.
- Cell 0 is also the **root**. Its log holds what must be decided once: which cell has each name, each cell's share of the zone
  budget, and the settings, keys and cluster version. There is no new kind of process.
- Every leader, the root's included, keeps one **link** to the root's leader, a `ControllerConnection` with its administrator's key.
  One cell alone has no link and no further append.
- The top 8 bits of a `VolumeId` are its cell.

Two rules give most of the arguments:

1. **A cell acts only on its own log.** It appends what it learns from the root, and then uses it. Nothing from the root expires, so no clock is compared.
2. **The root's directory and shares can be rebuilt from the cells.** No backup of them is trusted.

### The link

A cell has one `CellReport` in flight, and the root answers it after an append. `docs/cell-protocol.md` has the four rules that make this
a call between the two logs. Neither side speaks while its log is unverified. **A link never stops a leader,** so a fault here cannot spread to failovers.

The root records a cell's `cluster_id` at its first report, and refuses another one under that number. So an empty log cannot pass for a lost cell.

### Why no failover waits

A failover uses the members, the cell's leader and etcd, and the client's subscription in that cell. Space, partners and epochs are the
cell's own. An empty buddy copies nothing, so it needs no share. A takeover reads only the cell's log. A client finds the cell in the volume's identifier.

The root is also a cell with guests. Its leader therefore queues reports and referrals behind all reports and routes of its own volumes, holds
them during a mass failover, and bounds both queues. Claims do not count in the takeover allowance. `src/control/failover`, `src/replication`
and `src/server` include nothing from `src/control/cells`, except step 7's importer, which uses only the client.

## Identifiers

| option | verdict |
| --- | --- |
| A table from identifier to cell | A reconnect would need the table |
| A cell field beside the identifier | Changes endpoints, markers, the route cache, frames and the store's keys |
| The low bits | Existing identifiers are dense, so they would all change |
| **The top 8 bits** | Chosen |

Terms have 24 bits, and a restore continues at `term * 2^32` plus less than 2^31. So every existing identifier is below 2^56, and already
names cell 0. A new cell starts with `last_volume_id = cell << 56`. Assert that no identifier leaves its cell's range.

**Invariant:** an identifier means one volume in the whole cluster, and only its own cell says that it is deleted.

- `ClusterState::is_deleted` is true today for any unknown identifier up to `last_volume_id`, which would include every volume of a lower cell.
  It must be false for other cells. `get_restored_term` and `make_restored_cluster` must mask and keep the cell.
- `CommitBatch` stores the low 56 bits, or a commit would grow from 13 to about 19 bytes (computed). JSON for the dashboard needs strings above 2^53.
- An endpoint, `VOLUME+VOLUME_ID-TOKEN`, keeps its form, with up to 20 digits. It and the route cache lead to one cell without the root.
- A marker keeps its format. Its `random_id` is the `cluster_id` of the volume's cell, so a name that now means a volume of another cell fails to
  match, like any re-created name. The gateway first resolves a marked name in the marker's cell, so a bare name's reconnect needs only that cell.
- The client has one `RouteDirectory` per cell, which keeps its own `cluster_id` and term. It is created at first use, and closed after a minute without one.

## Names

| option | a creation needs | why not |
| --- | --- | --- |
| The name's hash selects the volume's cell | One cell | No placement by space, and existing names are in the wrong cell |
| Reserve locally, then ask every cell | Every cell | The least state, but one unconfirmed restore among 40 cells stops all creations |
| A directory that is split by hash | Two cells | Entries must move when a cell is added |
| A directory in its own log | A cell and that log | Three more processes, and another backup and restore |
| **A directory in the root's log** | A cell and the root | Chosen. Creations are as available as today, with one log |

The directory has an entry for each name and its cell, also for the root's own volumes. 750,000 entries take about 50 MB (computed).
Each session begins by listing all names, in pages of 2,000, and the root logs only the differences.

- **Create.** The leader requests the names, and appends the volumes after the grant.
- **Delete.** Once the deletion is durable, the leader releases the name. The command waits up to 2 s for that.
- **Refusal.** The root refuses at once, and the message names the holding cell.

**Invariant:** if a cell would answer a lookup of a name, or can still append a volume with it, the directory maps that name to that cell.

An append follows the grant. An entry ends only through a release, or a page without the name. Its sender had applied the whole log and had no such reservation,
and no earlier leader can append after its takeover. Any later creation in that cell requests the name with a higher epoch, so the root either handles
it after the release, or ignores the release. A crash between the grant and the append leaves an unused entry, which the next session's pages remove.
No timeout frees a name.

**Lookups.** By the invariant, a cell's positive answer is right without the root. A client asks the cell that its marker or route cache names,
then the root for a referral, and that cell. Only the root's "no entry", or a denial by every cell, means that a name does not exist. If the root is silent
for 1 s, is rebuilding, or may not tell this key, the client asks every cell. A cell that does not answer makes the result a retryable error that names it.

**Placement.** The command or API daemon gets each cell's free space and load from the root, and draws a cell in proportion to its free space, among those that
report and are not overloaded. A request stays with that cell once it has a ticket. `--cell` overrides the choice. `create --count` becomes one
request per cell, and is atomic only within each. `recovered-ID` and `superseded-ID` need no claim, and creation refuses these forms.

A rack is claimed in the same directory, as `ZONE/RACK`, which no volume can be named. Only a rack's first server waits for that. A rack that a wrong file puts into a second
cell is therefore refused, and cannot get its budget twice.

## The zone's budget

Servers and racks belong to one cell, so only the zone budget is shared.

| option | verdict |
| --- | --- |
| Fixed shares | Safe, and right for a zone outage. But one cell of 8 would rebuild a rack at 1.25 GiB/s, of 10 |
| The root leases shares for a time | Re-copy stops everywhere while the root is down, and a frozen leader outlives its lease |
| The root leases every flow | One thread again |
| **Durable shares, lowered before they are raised** | Chosen |

A *share* is a fraction of the zone budget, in millionths, for all zone links. A cell logs it, and gives `BudgetAllocator` the product as its zone
budget. A fraction keeps `budget set` independent of transfers. One number suffices, because every flow between zones crosses two of the three links.

The root logs a *charge* for each cell, and the charges add up to at most 1.

1. To raise a share, the root logs the higher charge, and then answers with it.
2. To lower one, it answers with the lower share, and keeps the charge.
3. The cell logs that share. It reports as *held* the most that it could have sent in any window that ended in the last 13 s: the share, or more while
   reserved rates, inherited ceilings or silent flows need more. A new leader reports no decrease in its first 13 s.
4. The root lowers the charge to the held share, but only from a report that has seen its latest answer's epoch.

**Invariant:** in any 10 s, a cell sends at most its charge at the end of that window, times the budget.

The allocator keeps a cell within the highest share that it had in the window. A charge rises before the share, and falls a whole window after it, with
room for a fast clock. So the sum holds. A partition or a takeover on either side only delays steps, and leaves the charge high. A frozen source
stays in `SilentFlows`, and so in the held share. That must count its bytes in full: `kMaxOutdatedShare` caps them, which is meant for an operator's lowering only.

**Policy.** A tenth of the budget is divided equally and is never lent. The rest goes by the most urgent priority with a demand, and then by
backlog. A cell's demand is limited to what its server and rack budgets allow. Without any demand, shares return to parts in proportion to the cells' servers, so a zone outage starts with the right ones.
One busy cell gets over 90%, after about 16 s (computed). A cell that is down keeps its loan, and the others then have at least their part of the tenth.
`status` reports that. Taking the loan back would need proof that its servers have stopped.

A lowered budget applies in each cell 3 s after that cell has logged it. `budget set` waits for all, and fails with the names of those that lack it.

## Clones

A clone reads its parent until it has a copy, so a parent in another cell would put that cell on its path. A clone is therefore always created beside a snapshot of its own cell.

| option | verdict |
| --- | --- |
| Only in the parent's cell | The first step. One template then fills one cell |
| Fills between cells | Needs leases from two leaders, a pin in the source's log, and restores that know of each other |
| The command copies the data | An orchestrator's key may not read blocks |
| **The target cell imports the snapshot as a reader** | Chosen |

An *import* is an ordinary volume that only its primary writes, as a rollback does. `docs/cell-protocol.md` has the steps.

**Invariant:** a verified import has the content of the snapshot with its identifier, and no cell records anything about another cell's volume that a guest needs.

Snapshots never change, and an identifier is never reused, also by a restore. The source holds no pin: if the snapshot is deleted, a read or the last
lookup fails, and the import is deleted. These choices kept it short:

| choice | rejected | why |
| --- | --- | --- |
| The progress is the store's highest written block | An offset in the control log | After a false vouch or a forced confirmation, the offset could be ahead of the data, and clones would read zeros |
| The import is created with its pending snapshot, which the primary takes last | A report of completion, and then a snapshot | A failover between the two would need the same proof again |
| The leader makes the last lookup | The primary | The same lookup then finds deleted sources, and checks what the command has claimed |
| The command asks the drawn cell for its import | The root lists the finished imports | One call is the probe, the order and the answer |
| The rate is the primary's flow to itself, with a longer path | The flow to the buddy | That one belongs to the fills, and lacks the links into the primary |
| It is a visible volume with a reserved name | A hidden one | Its space, its health and its clones' parent need no special case |

The clone count of 16 is a guess: an import costs as much as one clone in each cell. An import has no latency feedback, and is bounded by a window of 2 MiB instead.

A snapshot of several volumes needs no agreement between cells either. The command holds the writes at every primary, takes the snapshots, and releases the holds. It
succeeds only if no hold had expired, and otherwise deletes them. That belongs to the design of such snapshots, which must not put the hold in a controller.

## Settings, keys and the version

Sending each change to every cell would need no root. But two commands could then leave cells different for ever, and a `revocation_epoch` of one cell cannot be compared with another's.
So the root decides, and each cell logs a copy and passes it to its servers as today. Server modes, vouches and volume limits stay in their cell.

**Invariant:** a cell's revocations and version only grow, and never exceed what the root has decided at some time.

- **Keys.** There is one cluster key. Only the root numbers key records. `KeyTable::merge` works in any order, so a restored root gets revocations back from the cells,
  signed, as it does from servers, and a restored cell gets them from the root. `key revoke` names the cells that lack the record. `key rotate` retires the old key only when every
  cell reports that its connections use the new one. Until then both work. A cell that is cut off accepts a revoked key until its link returns.
- **Version.** `upgrade finalize` needs every cell to have the present version, and to pass today's check. The root then logs the new one, and each cell follows. Cells therefore differ by at
  most one version, which every release supports. A process of the old release that joins in between is refused later, like an absent one under `--force`. Both sides of a link take the
  maximum, so no restore lowers it. A link or an import uses the lower version of its two cells.
- **Settings.** A restore of the root returns them to its backup, as today. A restore of another cell does not change them.

## Restores

`control backup DIRECTORY` writes one file per cell. They need no common instant, because of rule 2. `control restore --cell N FILE` is today's procedure on that cell's control
processes, and refuses another cell's file. A sole etcd survivor counts as a restore.

**Another cell.** Its volumes are confirmed from its own servers, without the root. The directory has not gone back, but the cell may have a volume again that it had deleted, and whose name another cell now uses.

- It sends no name until `control confirm`, because an absent server may have any name. So the root keeps all its entries.
- It then sends all its names as *tentative*, and answers a lookup of a name only after its grant. A refused volume becomes `superseded-ID`. That is right, because the entry could only end after a durable deletion.
- `confirm-names` states that no volume of that name was deleted after the backup. The entry then still exists, so it works without the root.
- Its share is 0 until the root answers, because the backup may hold one that it has since returned. The charge stays, and falls by step 3, as after a takeover.

**The root.** It discards the directory and the charges, and *rebuilds*: it grants no name and raises no share until every cell has sent all its names and its held share. The list of cells comes from
the controller's `cell_count`, since the backup may lack one. The other cells keep their names and shares, so both invariants hold meanwhile. The root's own names are tentative, like those of any restored cell.

**Several at once.** If the root is not among them, the directory decides. Otherwise two restored cells may request one name, and nothing says which volume is later. Neither gets it until
`confirm-names NAME --cell N`. Two cells that both hold a name can only follow a false statement or a resumed memory image. The root then reports `duplicate_name`, and refers to neither.

A cell that is lost for ever, with its servers, would block rebuilds, `finalize` and rotations. `cell remove N --force` deletes its entries and its charge, and its number stays refused.

## etcd and control hosts

| | one etcd, with a prefix per cell | **an etcd per cell** |
| --- | --- | --- |
| A slow, full or damaged log | Stops every cell's failovers | Stops one cell's |
| A zone is cut off | One election, then all cells' appends in one Raft log | One election each, side by side |
| Restoring one cell | A new way to delete a prefix. A sole survivor restores all | Today's procedure |
| Launcher and watchdog | Must verify each prefix, and agree on who asks for elections | Unchanged |
| Idle appends and reads | Per cell | Per cell |
| Raft heartbeats, probes, syncs and memory | Once | Per cell |

Containment decides it. The price is the last row, and more logs that can hold needless elections: one etcd reached term 30 in five minutes (real). So step 8 must fix those elections and lower
the idle cost before several cells become a default. This choice is not measured. Step 8 measures it, and only `log_layout.h` and the launcher would change with the other.

Cells may share control hosts, because losing one is no worse than losing its zone. They then fail over at the same instant, so allow two cores per cell, and do not let etcd members share a slow disk.
Eight cells need 16 cores in each zone (computed).

## Set-up and growth

The topology gains `cell_count`, by default 1. Each `[[controller]]` entry runs a controller and an etcd member for every cell, or for those in its `cells`. Cell 0 keeps today's names, ports and directories.

`buddy init` records each rack's cell in `cells.txt` of its output, and never changes a line. Without that file, the racks of an existing output are in cell 0. A new rack goes to the cell with the fewest servers
in its zone. It refuses a new cell that lacks servers in a zone, and a physical host in two cells. If the file is lost, the rack's claim and the `cluster_id` in each store still refuse a wrong cell.

A server's file lists only its own cell's controllers. Other files keep `controllers` for cell 0, and add a `[[cluster.cell]]` for each other one. A client that meets an unknown cell reads its file again, so gateways need no restart.

An existing log has no cell number, which means 0. To add a cell:

1. Upgrade and finalize. Cells need a new cluster version, so that no old client takes cell 0 for the whole cluster.
2. Add the racks, raise `cell_count`, run `buddy init`, and copy the files.
3. Authorize and start the new etcd members, controllers and servers. The cell's first report admits it with a share of 0, and the root lowers the others.

## What stops when

| down | stops | continues |
| --- | --- | --- |
| A cell's leader or etcd | That cell's failovers, re-copy, commands and new opens. New clones of its snapshots. Reuse of its names. `finalize` and the end of a rotation | Its healthy pairs, and everything else in other cells. `status` and lists show it as unknown |
| The root's | The same for cell 0. Everywhere: creations, new racks, changes of settings and keys, and transfers of shares | Other cells' failovers, re-copy, attachments, opens by name, snapshots, resizes and deletions |
| One link | Creations in that cell, and changes of its share, settings and keys | All else in it |
| A cell is restored | As today, in that cell | The others |
| The root is restored | Creations and higher shares, until every cell has reported | As while it is down |
| A restored cell and the root | Also that cell's re-copy between zones, and its opens by name without `confirm-names` | Its open connections and failovers |

Limits to document: a volume never changes its cell, so a full cell needs more racks, and an existing cluster of 2,000 servers stays one slow cell until its volumes are replaced. Spare space is not shared.
No key can be revoked while the root is down.

## Steps

Step 1 is small and lands first. Steps 0 and 8 start beside it, and step 2 awaits the measurement of step 8, which may reverse the choice of an etcd per cell. Steps 2 to 7 and 9 then proceed side by side: those in the controller test against a scripted link, as
`src/control/testing` does for servers. Each has a seeded bug for every rule that it adds.

| step | files | tests |
| --- | --- | --- |
| **0. Model** names and shares | `models/cell_names.pml`, `models/cell_shares.pml` | Both invariants, with three cells, delayed reports, takeovers, and restores of one or two cells. A counterexample without each of: the epoch comparison, release after the deletion, `requested` after a restore, the rebuild, step 4's condition |
| **1. Identifiers and messages** | `common/identifiers.h`, `rpc/cells.proto`, `rpc/protocol_version.h`, `control/control_log.proto`, `control/state/`, `restore/restored_cluster.cpp`, `config/client_config.cpp`, and the interface `control/cells/root_link.h` | Every format fixture opens as cell 0. Another cell's identifier is never deleted. A restore stays in its range. A commit keeps its size |
| **2. Set-up** | `cli/cluster/`, `cli/init_command.cpp`, `daemon/daemon_config.cpp`, `tests/harness.py` | `cluster up --cells 2`. One cell's files are unchanged. Reordered, added and removed racks keep their cells. A released cluster gains a cell under load |
| **3. Link,** settings, keys, version | `control/cells/{root_link,cell_registry}`, `control/work_queue.cpp`, `admin/key_service.cpp`, `membership/cluster_version.cpp` | Delayed and deposed senders. An empty log under a used number. A revocation and a version survive a restore of either side. A flood of reports delays no failover of the root |
| **4. Names** and their restore | `control/cells/{name_directory,name_claims}`, `placement/volume_creator.cpp`, `membership/registrar.cpp`, `control/restore/` | Two creations of one name, with a crash at each step. Delete, re-create elsewhere, restore. A restored root with a silent cell. A rack in two cells |
| **5. Shares** | `control/cells/{share_ledger,held_share}`, `recovery/{budget_allocator,silent_flows}.cpp` | The sum in every window, with takeovers on both sides, a cut link and a frozen source. One busy cell gets 90%. A restored cell does not use an old share |
| **6a. Client** and gateway | `client/cell_routes` (a `RouteSource` over one `RouteDirectory` per cell), `client/{shared_routes,route_cache}.cpp`, `routing/route_service.cpp`, `frontend/exports/` | Tokens and marked names reconnect without the root. No connection to an unused cell. A name that moves to another cell refuses its old guest. A stalled cell does not take the gateway's buffers |
| **6b. Commands** | `admin/`, the commands in `cli/`, `daemon/dashboard/`, the alerts | `status` and lists merge the cells, and show a stopped one as unknown within their timeout. `ok-to-stop` asks each cell. Back up all, and restore one |
| **7. Imports** | `replication/lineage/snapshot_import`, `control/lineage/import_service`, `volume clone` | Equal content through failovers on both sides. The source is deleted, re-created or restored meanwhile. Clones serve with the source's cell stopped |
| **8. A quiet log** | `etcd/client/leader_watchdog.cpp`, `control/log/` | No election in ten minutes of a heal. A counter in place of the walk in `LogVerifier::check_log`. Idle cost and takeover time of 1, 4 and 8 cells on three hosts, with a shared disk too |
| **9. Simulators** and drills | `testing/simulator/{simulated_cluster,schedule/}`, `testing/checkers/{name,budget}_checker`, `testing/fleet/`, `python/buddy_drill/`, `benchmarks/reference_run/` | Schedules with one to three cells. Faults in one cell stall no guest of another. 2,000 and 10,000 servers, with the cells of one control host sharing its cores |

Last, measure the goal with every leader in the cut zone: on one machine, in the fleet simulator, and on separate machines. If cells of 250 miss it, look first at etcd's election, which took
50 to 600 ms in the model and which cells do not shorten. The slowest of several cells then sets the 99th percentile, so expect the upper end of the modelled range.

## Review

A second reader checked the arguments for names, shares and restores by hand, and found no flaw in them. Step 0 must still confirm that. These points changed the design, and the text above includes them. Its first version exempted imports from the budget, restarted them after a failover, and made idle shares equal.

1. **An import must not escape the budget.** It crosses the same zone links as re-copy, and 40 cells at 100 MiB/s would add 3.9 GiB/s (computed) to a heal. Its reads take their rate from the
   target cell's share, at the priority of a clone's copy.
2. **An import must resume.** 500 GB take 80 minutes at 100 MiB/s (computed), so one that starts again after each failover or move may never end. It continues after the highest block that it has written.
3. **Idle shares follow the cells' sizes,** not their number. An existing cluster of 2,000 servers that gains a cell of 250 would otherwise begin a zone's heal with half of the budget.
4. **Measure the elections before building on an etcd per cell.** The 99th percentile is the slowest of eight takeovers, and one alone took up to 0.75 s in the model. So step 8 comes first, and may reverse that choice.
5. `LogVerifier::check_log` walks all disks for each batch of lookups while a controller is absent, which is during every zone outage. It needs a counter before the goal is measured.

## What building it changed

| design | built | why |
| --- | --- | --- |
| Each side logs the other's epoch with each change | No epoch is logged | A leader that appends after its session began had the whole log within the root's term. The root then needs only the highest epoch of its own term, in memory |
| The root answers a waiting report when it has news | The cell polls once a second | Settings and keys arrive within 2 s, and nothing else is urgent |
| An idle report is answered at once | After the root's next periodic append | A new leader of a cell can reach a deposed root first, and would take an old share from it |
| The root calls the handlers directly, and its volumes are their own entries | It uses the link to itself | Names, restores and shares then have one path, with no case for cell 0. It costs that cell one more append per creation |
| A refusal first asks the holding cell | It does not | The replies to a deletion and to a failed creation wait for the release, so only a cut link leaves a stale entry, and then the question has no answer either |
| One `NameRange` for claims, releases and pages | A page and four lists | A creation of 10,000 scattered names would have needed as many ranges |
| A restored cell requests its names | It lists them as tentative | After the loss of all logs, the root awaits the cell's names and the cell awaits the root's grants. Tentative entries end that wait, and show two equal claims |
| `control confirm` lists the cells | The controller's `cell_count` does | It is known at the restore itself. The price is a rolling restart of the root's controllers for a new cell |

The first version of the code never told the root of a name that `confirm-names` had made held, so the other cell stayed ambiguous until the next session. The model
found that. With 3 faults and 3 creations, `models/cell_names.pml` passes with 67 million states in 329 s. CI runs smaller bounds, and nine removed rules give counterexamples.

Two further faults were found by reading. A new cell would have started with its release's newest version, and the root would have adopted it without a finalization.
And a client could make a restore continue at term 2^30, although an epoch has 24 bits for the term.

At first, the name of a deleted volume stayed in its cell while its clients might return, since only that cell had their table. A clone of another cell's template could then never
take the name, and the removal of a cell freed names without any table, so a guest wrote to the next volume. The table now moves with the name. The root as its only owner would have been
shorter, but a restore of the root would have lost it, against rule 2. Passing only a lock would have made every re-provisioning across cells need `volume unlock`.

With real processes, `volume create` of one volume took 33 ms in a cluster of one cell and 51 ms in the second of two cells. `volume delete` took 36 and 52 ms, and 10,000 volumes
took 0.54 and 0.65 s. These are medians of 30 commands, or one command, in a single run of a build with `-O1` on 4 cores of a machine with a load of 90.

The containment checker failed in 1 of the first 1,200 schedules. A remote guest with a bare name had lost its path, so its reconnect was a new lookup, which waited
the whole second for a silent root. A lookup now asks the cells in use after 100 ms. A shorter timeout for all cells would have made every client connect to every cell whenever the root is slow.

## The goal, measured

The goal is met in the fleet simulator and with real processes on one machine. `d95ee833` alternated with `e8966070`, which precedes the overlap of a silent zone's
detection with the change of leaders, on a virtual machine with 32 AMD EPYC cores. The simulations ran beside the real processes, and together they used up to 47% of it.

| stall of 99%; of all, ms | `e8966070` | `d95ee833` |
| --- | --- | --- |
| Real, 120 servers in 4 cells, leaders cut off | 359; 388, 354; 387, 305; 337 | 340; 414, 342; 347, 354; 372 |
| Model, 2,000 servers, leaders cut off | 526; 532, 577; 589, 496; 507 | 518; 528, 505; 514, 524; 530 |
| Model, 2,000 servers, leaders survive | 434; 440, 434; 443, 434; 440 | 431; 436, 440; 448, 431; 461 |
| Model, 10,000 servers, leaders cut off | | 526; 552, 507; 524, 515; 532 |
| Model, 10,000 servers, leaders survive | | 430; 440, 427; 442, 427; 436 |

The two commits do not differ here. The model's seeds were 101 to 103. Seed 100, on a machine with a load average of over 100, gave 602 ms at 2,000 servers and 553 ms at 10,000.

The real runs were `benchmarks/reference rehearse --cells 4 --servers-per-host 10` on tmpfs, with 9,000 volumes, 8,000 requests/s and a cut of 15 s. Each had about 6,000 affected
volumes, no failure and no volume outside the stall bound's conditions. Each etcd held one election, at the cut, and none before it or after the heal. Two copies took 34 to 39 s.

### Why `cell-outage.toml` misses its heal goal

The drill's goal is the hold-down plus 1.25 times what the budget implies. Its volumes are so small that the budget implies almost nothing, and two other limits decide. Both runs
were on ext4, at a load average of 35 to 80. Neither limit is specific to cells.

| volumes; requests/s | heal; goal | what the time went to |
| --- | --- | --- |
| 2,000; 3,000 | 23.3 s; 9.6 s | The pace of rejoins. The leaders committed 50 changes a second, which is one per 400 ms on each of 20 surviving disks. So the zone's 1,331 rejoins needed 27 s, the return of the primaries needed further turns, and the rack failed before those had ended |
| 300; 600 | 13.1 s; 5.9 s | The restart and the hold-down took 6 s, and 36 of 40 volumes had healed 2 s later. The last two replayed 0.5 MiB in 4 s, far below a server budget of 2 MiB/s, which leaves the latency feedback as their limit |

The pace is deliberate, because faster rejoins had overloaded dense servers: see [heal-cost.md](heal-cost.md). The goal was not changed.
