# Cells in set-up, clients and commands

## Problem

[Cells](cells.md) give a cluster several leaders, and users must still see one cluster. About 40 commands, the library and the dashboard each sent their
requests to one leader. Any of them that was forgotten would have answered for cell 0 alone, which looks like a complete answer.

## Where a request is routed

None of these options was timed. They were compared by what fails with them.

| option | verdict |
| --- | --- |
| The root's leader forwards and merges | Every command stops with the root, and the root's failovers share their thread with the lists of all cells |
| Each command loops over the cells | The default for a forgotten command is a wrong answer, and the dashboard and an API would repeat the code |
| **One class in the caller, which routes by the request's type** | Chosen. `ClusterAdmin` does not block, so the dashboard uses it too and lost its own client. A type without a scope is refused |

A reply that lacks a cell is an error unless the caller asks for a partial one. A leader announces the number of cells, so a file from before a cell was added is refused too.

A first version remembered each name's cell between the steps of a command. A name can move to another cell, and the only gain was one round trip for each step, so it was deleted.

## What changed against the design

| design | built | why |
| --- | --- | --- |
| A server's file lists only its own cell | Every file has the same `[cluster]` table, and a daemon has `cell = N` | Any file works as `--config`, and a server's would have passed its cell off as the root |
| `create --count` is atomic only within each cell | It first asks the root for every name | A repeated command then creates nothing, as in one cell. The same answer sends a name that a cell still holds to that cell |
| A request stays with its cell once it has a ticket | A read probes the cell first | The root lists a paused cell as reporting for 5 s. A creation that was never sent can go elsewhere |
| A removed cell is only recorded by the root | The topology lists it too | Its entries must leave the topology anyway, and otherwise each status would wait 3 s for it |
| Attachments continue without the root | Only at a gateway that uses some cell | An idle gateway reports only to the root. Connecting every idle gateway to another cell during the root's outage would load that cell at the worst time |

The client first asked every cell at once whenever the root had no leader. During a takeover, each open by name would then have connected its gateway to all cells, in the
middle of their failovers. It now waits until lookups have found no leader for a second.

## Measured

One run each, with 4 cells of 3 servers on 4 shared cores of one machine, built with `-O1`: `cluster up` took 5.0 s, `volume create --count 2000` 0.17 s with 500 volumes
in each cell, `volume list` 27 ms and `status` 19 ms. In `scenarios/cell-outage.toml` with 300 volumes and 600 requests/s, the longest stall was 0.37 s, and a status with the root
paused took 3.04 s.
