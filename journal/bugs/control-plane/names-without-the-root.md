# A name resolved to the wrong cell while the root was silent

**Found by** the models that read the journal and the history, where three cases were filed as limits. The model that tested the
operator's tools showed the first: `volume attach` gave a VM the volume of a removed cell, whose name had been created again.

**Cause.** Without the root, a lookup takes the first cell that knows the name. But only the root knew of a removal or of a
`duplicate_name`. In the third case, a root whose backup lacked a cell took an empty log for it, and then refused the right one for ever.

**Fix.**

- A cell's controllers keep the root's last answer in memory, and pass it on in their reports to each other. A leader without one answers
  no name. A removal requires that no controller runs, so an answer that has survived proves that there was none since.
- That answer lists the cell's duplicate names. A route for one counts only if the root has referred to that cell, or the client has
  its volume there already.
- A restored root accepts an unknown log for a cell that its backup lacks only once a server has registered there, or has claimed its rack.
  A server with a store refuses an empty log.

**Rejected.** A lease from the root: it would end all opens in every cell during a long outage of the root. Asking every cell: the
other volume may be in the silent root. Clearing `root_cluster_id` at a cold start: that cell would then join an empty root. A log
entry: it would survive the very stop that must erase it.

**What no fix can cover.** A cell that runs on, unreachable from both the root and the command, receives the same messages as in an
outage of the root, in which it has promised to answer. The same holds between a false `confirm-names` and the root's next answer.

**What remains.** A server with an empty disk still makes an empty log acceptable, as it does for the root's own log.

**Cost.** After all controllers of a cell have stopped, its opens and commands wait for the root, or for `control confirm-names --all`.
Four messages gain fields, which the previous release ignores.

**Tests.** `RemovedCellTest.AnswersNoNameAfterARestartWithoutTheRoot`, `CellTest.CellAnswersWithoutTheRootUnlessAllItsControllersHaveStopped`,
`test_name_of_two_cells_is_refused_until_one_volume_is_deleted` and `test_root_whose_backup_lacks_a_cell_accepts_no_empty_log`.
