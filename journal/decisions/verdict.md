# One verdict, and figures per volume

## Problem

`status`, the dashboard and the alert rules each judged health from volume counts. All three were
green with two controllers down, without a gateway, and on a full cluster. They also reported 400
serving volumes as unavailable, because the leader took "I do not hear it" for "it is down".

## The verdict

`assess_cluster` turns a status and some evidence into findings. The command prints them, the page
shows them, and each becomes a series that the rules alert on. The write p99 stays outside: it would
make the verdict flap, and its rule has a duration instead.

| question | options | choice |
| --- | --- | --- |
| Is an unheard server down? | Ask the gateways, which know only attached volumes; or its peers, which keep links to it anyway | Each statistics report lists the working links. A server that a peer hears 0.5 s after the leader lost it is `disconnected`. |
| What about the 1.5 s before that evidence? | Call its volumes unknown | Rejected: every silent failure would look finished to a program that waits for `unavailable == 0`, the drill included. They count as unavailable, as in a real failover. |
| How to count unknown volumes? | A fourth count in `volumes` | That was on main for 40 minutes, and broke a test that compares the whole object. Worse, a script that waits for `degraded + unavailable == 0` would take a leader that hears nobody for a healthy cluster. They count as degraded, and separately. |
| Which gateways should exist? | Declare them in the log | They come and go with VM hosts. A controller remembers those that it has heard for 10 minutes. |
| What does a standby's page show? | Its own state | It showed zeros, and a partitioned standby showed the rest as down. It now asks the leader, which answers only while etcd confirms it. Without an answer, every figure is unknown. |

The write rate after an election was wrong because a server's first report covers the time without
a leader. Reports now carry their interval, and the fleet's rate is the sum of the servers' rates.

## Per volume

Asking the primary on demand costs nothing while idle, but `volume top` would ask 2,000 servers.
Instead each server reports, every 3 s, only the volumes that had requests: at most 50,000 entries a
second for 150,000 volumes. A histogram per volume would take 3.8 KB, so latency is a mean and a
maximum. Used bytes come from the existing copy reports, and so include overwritten blocks until a
checkpoint has found them.

## The page

Replacing the document each second cleared the selection, so the page patches only the nodes that
differ. History is kept by each controller, one sample per 5 s. Putting it in the control log would
survive a restart, at the price of log traffic for a chart.

One run with 2,000 server processes (2 partners each) and 150,000 volumes, 300 of them written, on
tmpfs and on one 32-core machine with a load average near 100:

| measure | result |
| --- | --- |
| `status`, `volume top`, `volume show`, `volume list --name`, as whole commands | 76-124 ms |
| A summary | 133 KB |
| Redrawing it, with the fleet map patched each time (an earlier run) | 109 ms |
| Redrawing it, with the map skipped while no server changes | 8 ms |
| From pausing 666 servers to the zone's name on a standby's page | 1.5 s |
| Finding one volume, typing included | 0.7 s |

The cost of the traffic reports with all 150,000 volumes active was not measured.
