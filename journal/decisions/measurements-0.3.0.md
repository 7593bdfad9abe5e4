# Speed figures from the development of 0.3.0

These figures stood in docs/performance.md, and were measured between 0.2.0 and 0.3.0. The data path has changed since, so the
manual no longer gives them. [measurements-0.1.0.md](measurements-0.1.0.md) has the earlier ones. Unless stated, the machine was an
idle virtual one with 32 AMD EPYC cores and one virtual ext4 disk.

## Large and fragmented stores

From `7dc6edf0`, `86c07cbf` and `d0445398`.

| measure | figure | result | goal |
| --- | --- | --- | --- |
| `store_benchmark --volume-size 1TiB --dense-index` | Random writes/s without the network | 149,000 | 20,000 |
| | Their p99 at 4,000/s | 0.64 ms | 5 ms |
| | Restart with 511 MiB of log; peak memory | 0.17 s; 80 MiB | 2 s |
| `large_store_benchmark`, 41 TB on a modelled device, one run of 600 s with two crashes | Lowest writes/s of 20,000 over 10 s; highest latency, without the 0.8 s of a restart | 19,910; 164 ms | 16,000; 250 ms |
| `StoreLoadTest` | Device reads per cold read | under 2.05 | 2 |
| `fragments --size-gib 1` | 1 MiB reads, MiB/s: at once after a complete random overwrite; after 15 s of idleness | 484; 1,600 (1,436-1,809) | 488, the disk's limit; 1,570 |
| `tail` | Write p99 at 30,000 requests/s on 300 thin volumes | 4.9 ms (4.4-4.9) | 5 ms |

## With a fleet's connections

From `5e5fb80d`. Three runs of `benchmarks/run connections` on tmpfs, while other work loaded the machine. Each of 24 servers has 150
copies and about 150 connections, and the gateway has 30 volumes.

| figure | result |
| --- | --- |
| TCP segments per second that an idle server receives | 112-114 |
| Segments per write, at 190 writes/s per server | 5.1-5.5 |
| Share of a core of an idle server | 0.60-0.63% |
| Share of a core of an idle gateway | 0.13-0.15% |
| Share of a core of an idle controller with 640 connections | 4.0-4.7% |

## Snapshots

From `9174de9d`. `python3 benchmarks/snapshots.py` uses the command and NBD on an idle virtual machine with 32 AMD EPYC cores and one
ext4 disk. Each volume holds 1 GiB. The figures are the range of three runs.

| measure | 1 GiB volume | 500 GiB volume |
| --- | --- | --- |
| `snapshot create` under 4,000 writes/s, median | 19-23 ms | 18-23 ms |
| Longest write meanwhile; without snapshots | 4.2-5.8; 2.4-4.7 ms | 3.8-5.2; 4.9-5.5 ms |
| `snapshot delete` | 17-19 ms | 15-20 ms |
| From `volume clone` to the first write | 41-49 ms | 39-48 ms |
| List the changes of 16,384 random writes; roll them back | 24-36 ms; 0.85 s | 36-45 ms; 0.72-0.78 s |
| Read a snapshot after random writes | 950-1,150 MiB/s | 870-1,250 MiB/s |

With 32 snapshots, random 4 KiB reads run at 0.94 to 1.07 times their rate without, and writes at 0.88 to 1.31 times.

100 clones that are requested at once take at most 0.55 s each. Reading 16 MiB from each takes 4.0 s, during which the
write p99 of another volume on the image's primary rises from 0.8-1.0 ms to 6.6-7.8 ms.

## The same measures on 0.4.0

They ran again at `e7cc0e98`, three times each, on another idle machine of that type. docs/performance.md has the results. The runs did not
alternate with an earlier version, and the host's speed drifts by 20%, so only large differences say anything. None was profiled.

| figure | earlier | 0.4.0, each run |
| --- | --- | --- |
| `tail`, write p99, ms | 4.9 | 6.4, 7.2, 7.4 |
| `scaling`, thousands of writes/s with 3 servers | 211 (0.1.0) | 132, 128, 129 |
| The same with 12 servers | 527 (0.1.0) | 354, 330, 315 |
| `scaling`, thousands of reads/s with 3 servers | 398 (0.1.0) | 282, 277, 296 |
| The same with 12 servers | 887 (0.1.0) | 1,091, 959, 1,007 |
| `fill`, MiB/s | 788 (0.1.0) | 701, 570, 541 |
| `snapshot create` of 1 GiB, ms | 19-23 | 33, 48, 41 |
| The slowest of 100 clones, s | 0.55 | 0.71, 1.00, 0.93 |

`restart` printed a log of 0 to 1 MiB, where 0.1.0 had 497 MiB. It reads that metric only after the restart, so these runs do not show how long the
log was at the kill. The manual therefore no longer says that the logs were full.

## Reference runs

These are three [reference runs](../../docs/reference-run.md) on 20 virtual machines with ext4, the last on another set of
machines. They tunnel their traffic on their own cores, and the server hosts were up to 75% busy. Each run had about
10,200 affected volumes with one failover each, and no wrong read, error or full copy. A p99 is that of writes in the
worst 10 s, and misses are bold.

| | run 1 | run 2 | run 3 | goal |
| --- | --- | --- | --- | --- |
| p99 before the cut, unaffected volumes, ms | 59 | 66 | 295 | |
| p99 after the heal, unaffected volumes, ms | **86** | **344** | 115 | 1.2 times |
| p99 before the cut, affected volumes, ms | 64 | 74 | 262 | |
| p99 after the heal, affected volumes, ms | 74 | **205** | 123 | 1.2 times |
| p99 of a bare TCP echo before the cut, ms | 22 | 25 | 42 | |
| The same after the heal, ms | 18 | 15 | 13 | |
| Most processor time stolen from one server host, % | 27 | 45 | 43 | |
| Longest stall before the cut, ms | 156 | 188 | **697** | 500 |
| Longest stall at the cut, ms | **750** | **716** | **756** | 500 |
| Longest stall after the heal, ms | **229** | **762** | 311 | 50 more than before |
| Time to two copies, s | 39 | **66** | 37 | 40 |
| Time until the primaries are back, s | 34 | 34 | 36 | 100 |
| Replayed / changed bytes | 1.01 | 1.00 | 1.00 | 1.1 |

The hypervisor takes up to two thirds of a host's processor time for tens of seconds, which exceeds the margin of
these goals. A slow probe's stall counts from the cut, although the probe is sent up to 550 ms later.

### Variants

Each row is one run. Only the capped one is from the same commit as the runs above.

| variant | figure | result | goal |
| --- | --- | --- | --- |
| 150,000 volumes, a tenth of them probed | Stall of 99% of the affected volumes | 0.97 s | 1 s |
| | Longest stall | 1.25 s | 1.5 s |
| One server killed | Longest stall | 115 ms | 250 ms |
| Three servers paused in turn | Longest stall | **393 ms** | 250 ms |
| An hour without a fault, on 102 servers with 7,650 volumes and hosts at up to 59% | False failovers, 271 of them at one time | **273** | 7 |
| | Longest stall at that time | 655 ms | 770 ms, the longest otherwise |
| Each server host capped at 390 Mbit/s, which the outage saturates, with 0.5% loss | Commits in the outage per affected volume | **1.06** | 1.02 |
| | Longest stall in the outage | **10.0 s** | 5 s |
| | Longest stall after the heal | **6.0 s** | 5 s |
| | Time to two copies | 90 s | |
