# Baseline

The baseline is the first complete version with `benchmarks/run`, before any tuning of the data
path: commit `2842e38b5de86628fdba81f01dda9a84318b324e`.

## Zone outage

These figures are single runs of the earlier commit `1782603`, on one machine (32 virtual cores, one
virtual disk) that was loaded by other work. Each drill has 30 servers, 2,000 volumes of 2 MiB and
2,202 writes/s, and takes the control leader's zone away for 30 s.

| command | longest stall | worst 10 s of budget use | replay / changed bytes | healthy after the heal |
| --- | --- | --- | --- | --- |
| `buddy drill scenarios/zone-partition.toml` | 0.83 s | 91% | 0.94 | 20.7 s |
| `buddy drill scenarios/zone-pause.toml --set cluster.tmpfs=true` | 0.77 s | 92.5% | 0.93 | 19.6 s |

The partition had no wrong read, lost write, client error or full copy.

## Data path

`benchmarks/run nbd fairness --seconds 3 --sustained-seconds 20`, on an idle machine with 32 AMD
EPYC cores and one virtual disk: the median and range of three runs that alternate with `da7b58d`.

| measure | baseline | `da7b58d` |
| --- | --- | --- |
| 4 KiB write, depth 1, p50, ms | 0.34 (0.34-0.36) | 0.35 (0.33-0.37) |
| 4 KiB write, depth 128, per second | 62,000 (59,900-63,100) | 57,900 (57,700-61,500) |
| its p99, ms | 5.0 (4.6-5.1) | 6.5 (6.5-7.3) |
| writes per server CPU-second | 38,100 (37,800-38,600) | 36,100 (35,800-37,700) |
| 4 KiB read, depth 1, p50, ms | 0.16 (0.16-0.16) | 0.16 (0.16-0.17) |
| 4 KiB read, depth 128, per second | 81,100 (79,800-86,300) | 80,900 (75,400-81,300) |
| 1 MiB write to a new volume, MiB/s | 619 (548-647) | 654 (580-684) |
| 1 MiB overwrite, MiB/s | 756 (745-770) | 762 (690-765) |
| 1 MiB read, MiB/s | 1,198 (1,166-1,204) | 1,383 (1,276-1,409) |
| the same after random writes | 447 (446-465) | 399 (350-433) |
| light NBD p99 beside 1 MiB reads, ms | 11.3 (10.6-13.7) | 5.0 (4.2-5.3) |
| light NBD p99 beside 1 MiB writes, ms | 12.1 (11.7-12.4) | 5.3 (5.2-5.4) |
| light NBD p99 beside 4 KiB writes, ms | 3.5 (3.4-3.6) | 3.6 (3.4-3.8) |

Single runs of the baseline with `benchmarks/run native restart --seconds 2`: a p50 of 0.27 ms at
depth 1, 56,000 writes/s at depth 128, 430 MiB/s of mixed sizes, and a restart in 0.64 s. The
baseline's own `fill` measure fails to place its light volume, so measure an old build with the
current script: `benchmarks/run --buddy OLD_EXECUTABLE`.
