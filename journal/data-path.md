# Data path: roofline and tuning

Figures come from an idle machine with 32 AMD EPYC cores and one virtual disk.
[performance.md](../docs/performance.md) has the disk's limits, and [baseline.md](baseline.md) the
alternating comparison. Each experiment here is a single run of 2-6 s; repeats differ by about 10%.

## Roofline

| request | unavoidable work | limit | baseline |
| --- | --- | --- | --- |
| 4 KiB write, depth 1 | One durable 12 KiB write per copy, on one shared disk; 4 messages, 6 with NBD | 0.14 ms if the two overlap, else 0.28 ms | 0.27 ms native, 0.34 ms NBD |
| 4 KiB write, depth 128 | 2 x 4 KiB x 1.28 with cleaning | 240,000/s by bandwidth | 62,000/s |
| 1 MiB write | 2 MiB to the disk | 736 MiB/s new, 1,205 MiB/s overwritten | 619 and 756 MiB/s |
| 1 MiB read | 1 MiB from the disk; 1 copy in the primary, 4 in the gateway | 2,749 MiB/s | 1,198 MiB/s |

The baseline already met most small-I/O goals. In `perf`, socket copies and `memmove` are 39% of the
daemons' samples for large writes, and 42% for large reads. The small-write profile is flat: our
largest function, `Delta::put_block`, has 4%. The worst gap was the light volume's p99 of 12 ms.

## Polling and batching

| variant | write p50, depth 1 | read p50 | writes/s, depth 128 | decision |
| --- | --- | --- | --- | --- |
| baseline | 0.35 ms | 0.16 ms | 59,800 | |
| no polling | 0.59 ms | 0.28 ms | 68,700 | Polling stays. Depth 128 is within the spread of 6 s runs with polling (59,800-67,600) |
| one batch in flight instead of two | 0.36 ms | 0.15 ms | 67,600 | No clear gain; dropped |

## Bulk I/O and fairness

`benchmarks/run fairness`. Each row adds to the row it names. The p99 is the light volume's, native
and NBD, in ms.

| | variant | read MiB/s | p99 | write MiB/s | p99 |
| --- | --- | --- | --- | --- | --- |
| A | baseline | 1,073 | 9.2, 15.5 | 657 | 12.8, 14.5 |
| B | A + 1 MiB Unix send buffer | 1,318 | 22.5, 12.8 | 684 | 13.3, 12.7 |
| C | B + CUBIC instead of the host's BBR | 1,553 | 53.3, 32.9 | 761 | 11.3, 10.6 |
| D | C + receive buffers of 128 KiB | 1,782 | 51.2, 27.9 | 750 | 11.3, 10.6 |
| E | C + 4 MiB in flight | 1,411 | 13.8, 10.9 | 759 | 9.2, 9.9 |
| F | C + 2 MiB in flight | 1,320 | 7.7, 7.4 | 651 | 6.4, 6.9 |
| G | C + 1 MiB in flight | 1,180 | 3.2, 3.4 | 469 | 4.9, 5.2 |
| H | C + retained heap | 1,388 | 10.2, 13.3 | 844 | 9.2, 9.2 |
| I | F + retained heap | 1,361 | 4.9, 5.0 | 771 | 6.1, 5.7 |

The light volume waits for the heavy volume's window, wherever it queues: 8 MiB at 1,073 MiB/s is
7.5 ms. Faster reads made it worse (C, D), probably because the queue moves into the disk's scheduler,
which prefers reads. Priorities would be needed in the gateway, two TCP connections, two logs and the
disk, so the window shrinks instead. No fixed window gives both rate and latency, so the primary
tells the client when its disk is shared, and only then is the window 1 MiB.

B, the retained heap (`mallopt`) and the conditional window shipped together. C did not, because
congestion control is the host's setting. D did not, because it enlarges every process.

## What failed or is open

- The three shipped changes together cost small writes at depth 128 about 7%, and raised their p99
  from 5.0 to 6.5 ms. The cause is not isolated. The retained heap is the first suspect, and its gain
  in H and I did not reappear in the alternating runs (762 against 756 MiB/s).
- Beside large writes the p99 is still 4.9-5.3 ms.
- Not tried: receiving large payloads in place, and replying to a large read part by part. Each would
  remove one of the gateway's four copies. Also not tried: several gateway loops, read-ahead in fills.
- The 20 GiB run hit its time limit in the final read-back, so its random writes are unverified. Its
  1 MiB writes reached only 369 and 214 MiB/s, and its write p99 at depth 1 was 4.2 ms; both are
  unexplained.
