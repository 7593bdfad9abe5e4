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
