# A reference run that can be trusted

The first run on 2,010 servers showed the benchmark's own faults. It assumed that the first controller led, and the third did, so no leader
was lost. One client host attached 0.9 s late, and the report refused the whole run. Eight of nine long stalls were on one noisy host, which the
report could not show. It read nothing back, did not measure the budget, and bypassed the gateway.

## Choices

| problem | options | choice |
| --- | --- | --- |
| The leaders are elsewhere | Cut whichever zone leads; move the leaders | Move them. A bench needs its affected volumes a minute before the cut, the two leaders can be in different zones, and hosts would have to agree on the zone |
| A late bench | A new option that joins a running load; start it again for a later second | Start it again, and shift its result. The bench comes from the build under test, so a new option would not help with 0.3.0 |
| The daemons must outlast the read-back | A fixed delay; a signal | Each client holds a connection to each host's echo port until it is done |
| A host's pauses | Stolen time; the echo; a timer at normal priority; one at real-time priority on each core | The last. With the echo or a normal timer, a cluster that saturates its hosts would excuse itself |
| Figures without a stalled server | Histograms by server; omit seconds | Seconds, and its volumes' stalls. Histograms by server need a new bench, and cannot follow a temporary buddy. With hundreds of noisy hosts few seconds may remain, so the report prints their number |
| The budget | nftables; the sockets' counters | The drills' socket counters, which tell a host's servers apart. The report compares their total with the cluster's |
| Load through gateways | fio; libnbd; the simulator's NBD client | The last. fio has neither this traffic nor its verification, and libnbd would become a dependency of `buddy` |

## Rehearsals

One machine, twelve hosts in network namespaces on four cores, 12 servers, 90 volumes, 600 requests/s, a virtual disk, and a load average of about 60 from other work.
Each row is one run. The latencies show only that the report separates the causes.

| injected | result |
| --- | --- |
| A client 25 s late, another paused for 1.5 s, a server for 1 s | It joined 7 s late. Pauses of 1.50 and 0.99 s were recorded. The affected p99 after the heal was 983 ms, and 20.5 ms without those hosts |
| The first control host paused for 3 s, one client through its gateway | Both leaders left its zone, and were back about a second after the pause. The cut took both |
| Two benches that were ready too late, one through its gateway | Both were replaced, and joined 9 and 10 s late |
| Release 0.3.0, with a late server and a client that never ran | The report named both, covered the rest, and exited with 1 |
| A zone budget of 1 MiB/s, three of these runs | The kernel's counters showed 89 to 90% of it |

## Wrong guesses

- Moving both leaders until 10 s before the cut did not suffice. With 0.3.0, a controller asked for an election 4 s before the cut, without a fault, and the report
  said that etcd's leader was not cut off. etcd's leader now moves until 3 s before. A later election still escapes, and is reported.
- The disk estimate allowed 64 MiB per store, and was 15% short. An empty store allocates 78 MiB.
- `buddy volume attach` is a process per volume. With 1,000 volumes on these four cores, the gateway's host joined 16 s late.

## Questions for separate machines

One machine cannot answer these, because its hosts share their processors, their disk and their pauses.

1. Does the heal of 0.4.0 raise the write p99 less than that of 0.3.0, and by how much over a run without a fault? About 200 servers, three alternating runs each.
2. Do cells that lose all their leaders resume 99% of the volumes within 0.75 s on hosts that pause, and does etcd stay quiet there? The same runs.
3. What would break a ten-minute outage of the full fleet in eight cells? One short run of 2,010 servers.
