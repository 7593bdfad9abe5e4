# Hedged requests kept a slow etcd overloaded

**How it showed.** Two local clusters that started together on busy cores often took over 45 s for `cluster up`. To reproduce it,
both shared one core with four busy loops, on a virtual machine that was also compiling.

**Cause.** A controller repeated an unanswered request every 60 ms, on a new connection, and closed the losers. On a slow
processor it spent 60% of its time in libcrypto, and etcd had to answer each handshake. The start was slow because of the repetitions.

**Fix.** The interval is at least twice the smoothed latency of the winning attempts, up to 300 ms. A lost member does not
lengthen it, because the winning attempt is then fast. No second handshake starts at an address with a pending one. The watchdog
asks for the status only in every fifth probe, and etcd runs with `GOMAXPROCS=2`.

| measurement | before | after |
| --- | --- | --- |
| Both starts, three runs, s | 12.1, 16.5, over 45 | 10.1, 8.8, 9.0 |
| A write's stall after SIGSTOP of its primary and of both leaders, six alternating runs, ms | 200-253 | 189-279 |
| Three idle members, three alternating runs under changing load, % of a core | 60, 105, 132 | 51, 98, 73 |

| other option | result |
| --- | --- |
| The control plane at nice 0 in small clusters | The starts were no faster, and [a dense restart](../control-plane/reconfigurations-time-out-together.md) lost its progress. Rejected |
| `GOMAXPROCS=1` | Idle members used 41% instead of 65%, and 51% with 2. Not chosen, because a large append could delay the watchdog's probes. That was not measured |
| `GOGC=400` | No gain |

**What remains.** Without controllers the three members use 17% of a core, and each controller added about 20%, probably
mostly by the standbys' confirmed reads every 50 ms. The takeover's timeouts depend on that interval.
