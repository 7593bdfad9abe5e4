# `drain` succeeded on the record of a retired server in another cell

**Found by** the model that tested the operator's tools. A server was retired from cell 0 and added to cell 1 under its name.
`server-admin drain` exited with 0 at once, while the server had all its copies.

**Cause.** The command went to the first cell that knew the name, and a cell keeps a removed server's record for ever.

**Fix.** `locate_server` decides from the answers of all cells. A record that is not removed wins. Two such records, or a silent
cell beside a server that is not running, make the command fail, and `--cell` then chooses.

**The same mistake elsewhere.** `volume list --server` and `ok-to-stop NAME` ignored a silent cell as soon as another had a record
of the name. `cell remove` took the root's silence for proof that the cell had stopped, although a cell without etcd or in a mass
failover sends no report. It now also asks that cell's controllers.

**Cost.** With a silent cell, these commands wait 3 to 5 s, those for an absent server need `--cell`, and `volume list --server`
fails after it has printed the other cells' volumes.

**Tests.** `ServerLocationTest`, `ReplyMergeTest.VolumesOfAServerAreIncompleteWithASilentCell`, `StopSelectionTest`,
`test_server_commands_skip_the_retired_record_in_another_cell` and `test_cell_that_runs_without_reporting_is_not_removed`.
