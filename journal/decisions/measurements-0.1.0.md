# Measurements of version 0.1.0

These are the runs that the manual reported at `939eee5`, with their text at that time. Version 0.2.0 changed
the failure detector, the store's index, the pacing of re-copy and the client's window, so they describe only
the old code. The manual keeps a figure from here only where it has no newer one.

## Drills on one machine

`buddy drill scenarios/NAME.toml --set cluster.tmpfs=true` at `bf70f2d`, one run per row, on a virtual
machine with 32 AMD EPYC vCPUs and 125 GiB. `full-scale` has the whole machine. The other drills shared 10 vCPUs,
two at a time, while simulations ran on the other cores.
drills.md defines the figures. "Write p99" is the worst 10 s
before the fault and after the heal, each for the worse of the affected and the unaffected volumes.

| scenario | longest stall | worst budget use | replay / changed | heal; its goal | write p99: before, after | missed goals |
| --- | --- | --- | --- | --- | --- | --- |
| `budget-change` | 0.76 s | 86% | 0.80 |  | 8.7, 6.7 ms | p99 |
| `controller-kill` | 0.79 s | 85% | 0.84 | 24.2; 20.0 s | 4.0, 12.8 ms | heal, p99, p99 ratio |
| `drain` | 0.02 s | 85% |  |  | 3.8, 3.6 ms |  |
| `fast-writers` | 0.77 s | 88% | 0.50 | 19.8; 20.5 s | 2.6, 10.8 ms | p99, p99 ratio |
| `full-fleet` | 0.72 s | 78% |  | 10.8; 15.1 s | 4.1, 14.3 ms | p99, p99 ratio |
| `full-scale` | 1.50 s | 82% | 0.94 | 51.4; 51.3 s | 19.5, 18.4 ms | heal, p99 |
| `random-racks` | 1.39 s | 69% | 0.82 | 14.8; 13.6 s | 3.5, 4.9 ms | heal, p99 ratio |
| `return-mid-copy` | 0.71 s | 84% |  | 6.8; 11.0 s | 2.2, 2.2 ms |  |
| `rolling-restart` | 0.04 s | 32% |  |  | 1.9, 2.2 ms |  |
| `second-zone` | 0.83 s | 85% | 0.69 | 17.3; 16.8 s | 3.8, 13.8 ms | heal, p99, p99 ratio |
| `server-kill` | 0.69 s | 49% | 0.96 | 11.5; 11.2 s | 2.2, 4.4 ms | heal, p99 ratio |
| `server-remove` | 0.70 s | 88% |  | 25.3; 30.9 s | 1.3, 1.2 ms |  |
| `short` | 0.71 s | 33% | 0.93 | 10.7; 9.2 s | 2.3, 1.8 ms | heal, p99 ratio of the affected volumes |
| `zone-flapping` | 0.77 s | 89% |  |  | 8.7, 5.1 ms | p99 |
| `zone-lost` | 0.81 s | 88% |  | 68.1; 79.0 s | 1.1, 2.2 ms | median budget use, p99 ratio |
| `zone-one-way` | 1.39 s | 88% | 0.92 | 20.0; 19.4 s | 5.4, 7.2 ms | heal, p99, p99 ratio |
| `zone-partition` | 0.78 s | 88% | 0.93 | 19.6; 18.9 s | 3.8, 18.4 ms | heal, p99, p99 ratio |
| `zone-pause` | 0.77 s | 83% | 0.88 | 20.9; 19.2 s | 2.9, 11.8 ms | heal, p99, p99 ratio |
| `zone-power-loss` | 0.78 s | 88% | 0.91 | 18.9; 19.2 s | 3.5, 7.2 ms | p99, p99 ratio |
| `zone-with-clients` | 0.78 s | 85% | 0.92 | 21.0; 19.7 s | 3.2, 14.9 ms | heal, p99, p99 ratio |

No run had a wrong read, a lost write, a client error, a linearizability violation or a budget overrun.

- **Payload uses about 87% of a saturated budget, where it used 92%** before the pacing reserved 4% for a fast
  clock and paid for each frame's packets and replies. The drill counts only TCP payload. The median is 87.4% in
  `server-remove` and `zone-lost`. That misses `zone-lost`'s goal of 90%. `server-remove` passes only because its limit was
  lowered from 90% to 86.5%: with fills in both directions,
  90% is out of reach.
- **10 of the 16 runs with a heal goal miss it,** all but `controller-kill` by 0.1 to 1.7 s. The goal allows 1.25 times
  the copying time at the full budget, and copying at 87% takes 1.15 times. That leaves about 1 s in a 30-server zone
  drill, and less in the shorter ones. Noticing the return and moving the first volumes back take about 0.6 s, and the drill
  samples `status` once a second.
- **`controller-kill` misses it by 4.2 s, because the leader changes** during the replay. A new leader leases no rate for
  3.2 s, so that the budget holds.
- **13 of the 20 runs miss the p99 ratio of 1.2, and 12 the p99 of 5 ms.** On tmpfs, a server's reads and writes
  wait while `fallocate` grows its file, which a replay makes more frequent. That takes about 3 ms, and in
  some periods 20 to 30 ms. In a trace of six servers, nearly every file request above 7 ms overlapped one.
  These runs were not traced, so the share that is due to the other drill on the same cores is not known.
- `fast-writers` breaks the stall bound if another program saturates the one disk that all its servers share. With
  fio writing 1.5 GiB/s for 12 s, it stalled for 12 s and resumed within a second.
- `overload` exceeds the capacity of the zone links for 15 s. In one run at `bad9d2b`, alone on the 10 vCPUs,
  its longest stall was 14.7 s, and every volume was healthy at the end.
  The journal compares the designs.

### 2,000 servers and 150,000 volumes

`full-scale` loads the whole machine, so it sends only 5,000 requests/s. It uses 6 partners instead of 16,
and probes 5% of the volumes. The load generator's own send delay has a p99 of 12 ms.

| step | `bf70f2d` |
| --- | --- |
| Start 2,000 servers | 4.1 s |
| Create 150,000 volumes | 10.7 s |
| Attach them | 6.8 s |
| Fail over 100,000 volumes, as `status` reports it | 1.5 s |
| Stall of the probed volumes: median, p99, longest | 1.37, 1.49, 1.50 s |
| Worst write p99 after the heal | 18 ms |
| Slowest `status` | 0.59 s |

## Zone outages on separate machines

2,000 server processes hold 150,000 prefilled volumes on ext4, with default timeouts and 16 partners.
The zone of the control leader is partitioned for ten minutes, and the clients stay outside it. A quarter
of the requests are reads, and 5% of the volumes are probed at the cut. Each column is one run, made with the
commands for several machines.

The virtual machines send their traffic through tunnels on their own cores, and their processors differ
by up to a factor of two. The table therefore gives the network's own latency: the range over 15 s samples of a
bare 4 KiB TCP echo from a client machine, during the same run.

| | the hour after | full load | goal |
| --- | --- | --- | --- |
| Commit | `35deb8d` | `9aef632` | |
| Machines, cores | 46, 184 | 135, 892 | |
| Volume size | 512 KiB | 1 MiB | |
| Writes/s; time after the heal | 6,000; 60 min | 400,000 offered, 381,000 served; 284 s | |
| Zone links; zone budget | 1 Gbit/s; 8 MiB/s | 15 Gbit/s; 320 MiB/s | |
| Requests, all verified | 34,333,917 | 472,518,061 | |
| Wrong reads, lost writes, client errors | 0 | 0 | 0 |
| Volumes that lost a copy | 100,052 | 99,682 | |
| New partners committed | 99.5% by 1.1 s | 98% by 1.8 s | |
| Stall, 99% of the affected volumes | 1.46 s | **9.0 s** | 1.5 s |
| Longest stall | 1.50 s | **38 s** | 2 s; bound 5 s |
| Write p99 in the worst 10 s before the cut: unaffected, affected | 29, 33 ms | 426, 3,670 ms | |
| The same after the heal | **123, 90 ms** | **2,753, 3,408 ms** | 5 ms; 1.2x |
| The network's own round trip: p50; p99 | 3 to 11; 10 to 37 ms | 13 to 66; 35 to 363 ms | |
| Worst 10 s of budget use | 88% | 88% | 100% |
| Full copies | none | none | none |
| Replayed / changed bytes | 0.89 | 0.94 | 1.1 |
| Time to heal; its goal | 529 s; 549 s | **not reached**; 149 s | |
| Spare space used | 3.1% | **19%**, because the volumes are tiny | 5% |
| Creating the volumes | 10 s | 10 s | 60 s |

**The hour kept every promise, and missed only the p99 goals.** The network alone exceeds 5 ms. The
replay did not raise the latency: the median 10 s window had a p99 of 29 ms before the cut and 31 ms during the
replay. It was 43 ms afterwards, and the worst window came 12 minutes after the replay had ended. Whether
the machines or the rebalancing of primaries caused that is not known.

**At full load the stall bound was broken, on machines that could not carry the load even without a
fault.** The busiest client machines ran at 100% of their processors. In the 45 s before the cut, one volume stalled
for 31 s, and servers that missed the 0.7 s failure timeout caused 99,000 reconfigurations. Such
reconfigurations continued throughout, so 1,862 volumes were unhealthy when the run ended. The data
promises and the budgets held. The stall bound at 400,000 writes/s is **not demonstrated**; these runs
at 200 writes/s per server, with a cut of 20 to 40 s, are the nearest evidence:

| servers | cores per 2,000 servers | data on | reads | longest stall |
| --- | --- | --- | --- | --- |
| 108 | 1,090 | ext4 | 25% | 1.05 s |
| 124 | 950 | ext4 | 10% | 2.81 s |
| 124 | 950 | tmpfs | 10% | 1.09 s |

The journal has the analysis, and the earlier runs.

## Performance

The machine is an otherwise idle virtual one: 32 AMD EPYC cores, loopback, and one virtual disk with
ext4 that all servers share. The cluster has three servers and default settings: two durable copies,
checksums and authentication. The volume has 2 GiB and is prefilled.

```sh
scripts/build
benchmarks/run --seconds 3 --sustained-seconds 20   # every measure but ceph; --help lists them
benchmarks/compare.py 'nbd --seconds 3 --sustained-seconds 20' \
  'nbd --seconds 3 --sustained-seconds 20 --buddy BASELINE_EXECUTABLE' \
  'ceph --seconds 3 --sustained-seconds 5'          # as root; three alternating runs
benchmarks/run --peer-uri nbd://127.0.0.1:10809/benchmark   # OVERWRITES another server's export
```

fio checks the offset and CRC of every 4 KiB that it reads, which cannot detect a lost overwrite.
The native measures use `buddy bench`, which can.

A figure with a range is the median of three runs. Any other is a single run. The host has other
tenants, and its speed drifts by 20% within minutes.

### fio over NBD

Measures `nbd` and `ceph`, on one connection, in alternating runs. The baseline is commit `2842e38`.
The peer is Debian's Ceph 16.2 with three BlueStore OSDs, two replicas and no authentication, behind
`qemu-nbd`. The goals are twice Vitastor's figures; Vitastor itself was not run.

| job | Buddy | baseline | Ceph | goal | met |
| --- | --- | --- | --- | --- | --- |
| 4 KiB write, depth 1, p50, ms | 0.41 (0.40-0.47) | 0.39 (0.38-0.40) | 2.54 (1.91-2.87) | 7x lower | no: 6.2x |
| 4 KiB random writes/s, depth 128, 20 s | 53,500 (50,400-56,400) | 47,800 (47,400-59,100) | 3,200 (2,130-3,750) | 9x | yes: 17x |
| their p99, ms | 5.5 (5.5-6.3) | 8.4 (6.2-8.4) | 60 (51-96) | | |
| writes per server CPU-second | 32,400 (30,900-35,000) | 30,200 (29,600-35,800) | | 35,000 | no: 93% |
| 4 KiB read, depth 1, p50, ms | 0.19 (0.19-0.24) | 0.16 (0.16-0.19) | 0.73 (0.59-0.80) | 4x lower | no: 3.7x |
| 4 KiB random reads/s, depth 128 | 58,400 (49,800-68,900) | 68,400 (60,000-74,900) | 11,700 (5,600-14,800) | 4x | yes: 5.0x |
| 1 MiB write, new volume, MiB/s | 660 (584-717) | 532 (455-614) | 463 (372-572) | 80% of 854 | no: 77% |
| 1 MiB overwrite, MiB/s | 846 (656-933) | 653 (589-678) | 469 (368-605) | 80% of 1,090 | no: 78% |
| 1 MiB read, MiB/s | 1,389 (1,238-1,616) | 968 (845-1,036) | 1,415 (1,122-1,491) | 80% of 2,833 | no: 49% |
| 1 MiB read after random writes, MiB/s | 375 (375-509) | 335 (288-420) | 1,140 (984-1,388) | | |

The 20 s of random writes pass the log's checkpoint length, 512 MiB, eight times. They reach the
device 1.26 times per copy, because the cleaner moves live data. The CPU time covers the three servers
and the machine's kernel threads, but not the gateway.

A second alternating series, without Ceph, found the host faster. It meets the goal per CPU-second.
Across both, small requests differ from the baseline by less than the drift.

| job | Buddy | baseline |
| --- | --- | --- |
| 4 KiB write, and read, depth 1, p50, ms | 0.37 (0.33-0.39), 0.18 (0.16-0.18) | 0.38 (0.33-0.38), 0.17 (0.15-0.18) |
| 4 KiB random writes/s, depth 128 | 59,300 (57,200-66,900) | 60,700 (59,000-67,600) |
| writes per server CPU-second | 35,500 (35,200-38,200) | 38,400 (37,700-40,200) |
| 4 KiB random reads/s, depth 128 | 75,200 (70,100-76,100) | 76,400 (73,200-84,300) |
| 1 MiB overwrite, MiB/s | 1,101 (992-1,235) | 719 (649-850) |
| 1 MiB read, MiB/s | 1,816 (1,676-1,843) | 1,203 (1,130-1,219) |

### The native client

| measure | job | result | goal | met |
| --- | --- | --- | --- | --- |
| `native` | 4 KiB write, depth 1, p50 | 0.30 ms (0.27-0.34) | 0.36 ms | yes |
| | 4 KiB random write, depth 128, 5 s | 63,400/s (57,900-69,500) | | |
| | 1 MiB overwrite | 912 MiB/s (859-965) | 80% of 1,090 | yes: 84% |
| | 1 MiB read | 2,085 MiB/s (1,806-2,205) | 80% of 2,833 | no: 74% |
| | mixed sizes, depth 32 | 403 MiB/s (354-442) | | |
| | unaligned write, depth 1, p50 | 0.38 ms (0.37-0.42) | | |
| `parallel` | 1 MiB writes to three volumes with three primaries | 718 MiB/s (693-778) | | |
| | 1 MiB reads from them | 2,129 MiB/s (1,973-2,264) | | |
| `fill` | full copy with no budget | 788 MiB/s (733-902) | 80% of 1,066, which is reading and writing on one disk | no: 74% |
| | the same with `--size-gib 8 --seconds 1` | 857 MiB/s (593-1,023) | the same | at the limit: 80% |

### Limits of the machine

| measure | pattern | result |
| --- | --- | --- |
| `disk` | durable 12 KiB write, depth 1, p50 | 0.17 ms (0.16-0.18); 0.28 ms (0.24-0.31) with two writers |
| | durable 1 MiB writes; halve these for two copies | 2,180 MiB/s (2,037-2,618) over written space, 1,708 (1,698-1,860) into new space |
| | 1 MiB reads | 2,833 MiB/s (2,133-3,734) |
| | 4 KiB random read | 0.065 ms (0.060-0.088) at depth 1; 125,000/s (113,000-129,000) at depth 128 |
| `fio` | fio against `nbdkit memory`, which has no disk: 4 KiB, depth 1, p50 | write 0.059 ms (0.058-0.060), read 0.063 ms (0.061-0.064) |
| | the same with 1 MiB | write 1,534 MiB/s (1,512-1,548), read 1,862 MiB/s (1,857-1,879) |

### Causes of the misses

journal/data-path.md has the profiles and the alternatives.

| miss | cause |
| --- | --- |
| Write, depth 1 | The goal is 0.36 ms. Two durable writers on the one disk take 0.28 ms, because their flushes wait for each other, and an NBD round trip takes 0.06 ms. That leaves 0.02 ms for two TCP round trips and all processing, which take the other 0.07 ms |
| Read, depth 1 | The goal is 0.18 ms. The disk takes 0.065 ms and an NBD round trip 0.06 ms. The rest is the TCP round trip between the gateway and the primary, and their processing |
| Writes per CPU-second | The figure follows the host's speed, on both sides of the goal. The profile is flat: the largest function of the server's own, `Delta::put_block`, has 5% |
| 1 MiB over NBD | fio with verification reaches only 66% of the disk's read rate against a server with no disk. A volume also has one event loop in the primary and one in the gateway. The primary's is over 85% busy, and socket copies and checksums are its largest costs |
| Fill | Not profiled. The 2 GiB copy lasts about 2 s, which includes the budget change and the reconfiguration, and the runs scatter on both sides of the goal |
| Read after random writes | The store is log-structured, so the range is read in 4 KiB requests. The disk's limit for those is 488 MiB/s |

### A light volume beside a heavy one

Measures `fairness --seconds 8` and `fill`. The light volumes write 4 KiB 200 times a second, on the
same two servers as the heavy one. The native client is open-loop. The NBD client is a rate-limited fio
at depth 1 that shares the heavy volume's gateway. The goal, a p99 under 5 ms, is met by every median.
One of the 21 values is 5.01 ms.

| heavy load | p99, native | p99, NBD | heavy volume's rate |
| --- | --- | --- | --- |
| 4 KiB random writes, with checkpoints | 4.1 ms (4.0-4.1) | 4.2 ms (3.6-4.7) | 257 MiB/s |
| 1 MiB reads | 3.7 ms (2.7-4.0) | 2.9 ms (2.9-4.3) | 877 MiB/s |
| 1 MiB writes | 4.1 ms (3.8-4.6) | 4.6 ms (4.4-5.0) | 490 MiB/s |
| full copy at 100 MiB/s | 2.7 ms (2.7-2.8) | | |

While another volume has been active on the primary's disk within the last second, a client keeps
768 KiB in flight per volume instead of 8 MiB. That costs a bulk transfer about 40% of its rate here,
and limits it to 768 KiB per request latency between machines. The limits of several heavy volumes add
up, and contention on the buddy's disk alone does not trigger them.

### A volume of 20 GiB

Single runs, in which every read-back passed.

| command | job | result |
| --- | --- | --- |
| `nbd --size-gib 20` | 4 KiB random write, depth 128, 60 s | 43,700/s, p99 11 ms, 30,200 per CPU-second, 1.7 device writes per copy |
| | 1 MiB write: new, and overwrite | 444 and 251 MiB/s |
| | 1 MiB read: after sequential, and after random writes | 1,946 and 526 MiB/s |
| | peak memory per server | 91 MiB |
| `native --size-gib 20 --sustained-seconds 45` | 4 KiB random write, depth 128 | 41,100/s |
| | 1 MiB overwrite | 213 MiB/s |

**Large writes can be three to four times slower than on 2 GiB, because the virtual disk is slow on
some ranges of a large file.** fio alone shows it. Two jobs of durable 1 MiB writes at depth 2 made three
passes over a 38 GiB file, on a loaded machine. Of 57 steps of 2 GiB, 14 ran at 439-845 MiB/s, which is
220-420 MiB/s for two copies, and the others at 1,053-2,566 MiB/s. The slow ranges differ between passes.

Outside those ranges the volume's size costs nothing measurable. In six alternating overwrites of 2 GiB,
a 16 GiB volume reached 1,117-1,308 MiB/s four times, and 433 and 306 MiB/s. A 2 GiB volume reached
754-1,240 MiB/s. [data-path.md](data-path.md) has the store's trace. A physical disk
is not measured.

### Restart, tools and memory

| measure | what | result |
| --- | --- | --- |
| `restart` | three servers of 150 copies each, killed at the peak of the log (497 MiB), until a read succeeds (goal: 2 s) | 0.60 s (0.59-0.65) |
| | the same with `--size-gib 20`, where the log peaks at 656 MiB | 0.69 s |
| | the same with `--size-gib 5` and 987 MiB of log, near its limit of 1 GiB. No tested load reaches that, so this build doubles both limits in `get_max_checkpoint_blocks` | 0.88 s (0.87-1.06) |
| `tools`, on a sparse 500 GB volume | `qemu-img convert` of 1 GiB | 2.8 s (2.3-3.3) |
| | `nbdinfo --map` | 0.06 s (0.06-0.06) |
| | trim of the whole volume with `qemu-io` | 0.65 s (0.51-0.93) |
| | zeroing with libnbd, in 466 requests | 0.22 s (0.20-0.25) |
| | zeroing with `qemu-io`, which splits it into 14,903 requests | 5.9 s (5.3-5.9) |
| | from the buddy's restart until healthy, with one changed block; 5 s of it is the hold-down | 5.3 s (5.2-5.3) |
| `memory` | peak per server, with 150 small copies and a sparsely written 500 GB volume | 64 MiB (63-65) |
| | with 1,500 copies and a 5 TB volume | 78 MiB (77-79) |
| | peak per controller, in those two cases | 21 and 26 MiB |

### Scaling

Measure `scaling`: 4 KiB random I/O on 96 volumes, in thousands per second. It uses tmpfs, because
three loops already saturate the one disk. The 12 client threads share the 32 cores with the servers.
Scaling with a disk per server is not measured.

| servers | loops per server | reads | writes |
| --- | --- | --- | --- |
| 3 | 1 | 398 (393-450) | 211 (209-229) |
| 3 | 2 | 674 (637-748) | 339 (327-349) |
| 3 | 4 | 889 (745-1,038) | 510 (461-546) |
| 6 | 1 | 765 (672-775) | 353 (346-364) |
| 12 | 1 | 887 (802-909) | 527 (501-533) |

### Between zones

A write crosses between zones four times, or twice if the primary is in the client's zone (set
`zone`). In the simulator, with 0.5 ms each way between zones, that is 2.15 ms
against 1.25 ms: `build/sanitize/simulator_test --gtest_filter='HopCount*'`.

On nine virtual machines with one core and ext4, where a bare 4 KiB echo takes 3.1 ms inside a zone and
6.4 ms between zones, three alternating runs of `buddy bench --rate 2400` on 200 volumes gave:

| primary | write p50 | write p99 | read p50 |
| --- | --- | --- | --- |
| in the client's zone | 8.7-9.2 ms | 16-24 ms | 2.4-2.7 ms |
| in another zone | 12.8-15.9 ms | 32-45 ms | 6.4-7.9 ms |

The primary moves only between a volume's two members. `buddy volume create --zone` puts one of them in
the client's zone.

A buddy that acknowledges writes directly to the client was built, measured and removed
([hops.md](hops.md)). It took a quarter off the median write with a remote primary and
10% with a local one, for a third more packets at the client.

## Fleet simulator

Everything here is simulated at commit `991300f`, with seed 1 unless stated. Processor times are from one
core of a 32-vCPU AMD EPYC virtual machine that other work saturated, so they are upper estimates.

### Ten minutes without a zone, and the hour after

`zone_outage.toml`: 2,000 servers, 150,000 volumes of 50 to 500 GB, 400,000 writes/s. The second column
adds `--charge-controller-time --run-time 13m`, which delays the controller by the processor time it uses.

| | controller takes no time | controller time charged | goal |
| --- | --- | --- | --- |
| Volumes that lost a member | 100,232 | 100,106 | |
| Longest stall | 0.72 s | 1.25 s | 2 s |
| Worst 10 s p99 after the heal, affected / others | 2.44 / 2.42 ms | 2.48 / 2.42 ms | 1.2 x 2.36 ms |
| Time to two complete copies | 73 s | 74 s | 5 s + 1.25 x 63 s |
| Replayed / changed bytes | 640 / 631 GB = 1.01 | 1.02 | 1.1 |
| Full-copy bytes | 0 | 0 | 0 |
| Free space used | 0.002% | 0.002% | 5% |
| Busiest link / budget, in any 10 s | 0.99 | 0.99 | 1 |

With the control leader in the lost zone (`failover.toml --charge-controller-time`, seeds 1 to 3), the
longest stall is 1.38, 1.24 and 1.39 s. The goal is 1.5 s for 99% of the volumes.

After a short outage the controller limits the heal, not the budget:

| Command | Heal | Its goal | Replayed / changed bytes |
| --- | --- | --- | --- |
| `zone_outage.toml --outage 3m --run-time 6m --charge-controller-time` | **36 s** | 30 s | 1.07 |
| `headroom.toml --outage 1m --run-time 4m` | **71 s** | 69 s | **1.57** |

### The controller

| | 2,000 servers, 150,000 volumes | 10,000 servers, 750,000 volumes |
| --- | --- | --- |
| Scenario, with ten minutes of outage | `zone_outage.toml` | `headroom.toml` |
| Volumes that fail over at once | 100,232 | 499,963 |
| Longest stall with `--charge-controller-time` | 1.25 s | **5.8 s** (`--run-time 50s`) |
| Leader's heap | 159 MiB | 738 MiB; 846 MiB during the outage |
| Processor time in the whole run | 123 s in 71 min | 612 s in 18 min |
| Processor time in the busiest simulated second | 2.8 s | 9.4 s |
| Longest callback | 21 ms | 159 ms |
| Log bytes in the busiest second | 1.3 MiB | 6.7 MiB |
| Log bytes for the whole run | 7.5 MiB | 31 MiB |
| Time to two complete copies / implied by the budget | 73 / 63 s | 344 / 330 s |
| Replayed / changed bytes | 1.01 | 1.05 |

At 10,000 servers, one controller core needs about 5 s for a zone's failover, which breaks the 5 s stall
bound. Both scenarios send a third of the real heartbeats, and packets cost no time.

### Other faults

All have 2,000 servers, except `one_server` with 201. No run exceeded a budget or suspected a healthy link,
and the worst p99 was 2.7 ms. The controller takes no time in these.

| Scenario | Longest stall | Outside the bound's conditions | Result |
| --- | --- | --- | --- |
| `random_racks` | 0.72 s | 15,404 volumes, for the outage | Healed in 48 s; the budget implies 38 s |
| `second_zone` | 0.72 s | 20,294 volumes, for up to 31 s | Healed 29 s after the second zone's return, replay only |
| `power_loss` | 0.71 s | none | Healed in 74 s; the budget implies 63 s |
| `flapping_zone` | 0.71 s | none | Healed in 372 s, of which 300 s is the hold-down |
| `controller_killed` | 1.22 s | none | Healed in 77 s; the budget implies 64 s |
| `budget_change` | 0.71 s | none | Healed in 297 s, including a pause of 30 s |
| `fast_writers` | 0.71 s | none | Healed in 979 s; the budget implies 960 s |
| `one_server` | 0.55 s | none | Full copies at 1.5 GB/s; 41 TB take an estimated 8.9 h |
| `full_fleet --run-time 15m` | 0.71 s | 45 volumes had both copies in the two racks | Full copies at 28 GB/s; the fullest disk is at 89.6% |
| `lost_zone`, at `9fa3b02` | 0.71 s | none | Full copies start after 1 h, at 20 GB/s, with 16 days to go; the leader's heap is 497 MiB |

A server that is added to `one_server`'s fleet, with volumes of a hundredth of the size, fills at its budget
for 59 minutes. It then holds 85% of the mean, which is within the
rebalancing threshold, and nothing moves in the remaining 41 minutes.

The comparisons of policies, budget scopes and partner counts are in [recovery-policies.md](recovery-policies.md) and
[recovery-budgets.md](recovery-budgets.md).

## Stalls during planned work

The goal is that no request waits longer than 50 ms. A handover takes a few durable writes in a row, so the
goal holds while the disks of the servers and of etcd answer within about 20 ms. Keep the
budgets within what the disks can spare.

```sh
python3 benchmarks/maintenance.py --directory /var/tmp
```

Nine servers hold 150 copies of 2 MiB each, under about 11,000 verified requests/s that include a write to every
volume each 75 ms. So a single volume's stall can be missed. The hold-down is 1 s. All processes share 12
cores of an AMD EPYC virtual machine and one ext4 file system, so the server budget is a ninth of the default.
Each cell has the longest wait of each run, in milliseconds. The last column is a plain durable 4 KiB write
beside the cluster, on a virtual disk that other work also used.

| operation | loop device in RAM (`0c4d068`) | shared disk (`2365241` with `adb792d`) | that disk's own longest write |
| --- | --- | --- | --- |
| None, for 25 s | 19, 8, 13 | 17, 29, 38 | 12, 26, 22 |
| SIGTERM and restart of a server | 16, 15, 12 | 14, 23, 18 | 6, 16, 4 |
| Restart of all servers in turn | 29, 21, 20 | 22, 38, 30 | 7, 28, 13 |
| Announced maintenance | 16, 14, 15 | 16, 30, 17 | 6, 17, 7 |
| Drain | 20, 12, 16 | **67**, 39, 34 | 35, 13, 27 |
| Add a server, until balanced | 18, 13, 11 | 17, **68**, **53** | 8, 31, 21 |
| Rebalance about 300 primaries | 21, 11, 17 | 19, 13, 43 | 15, 6, 20 |
| Grow 90 volumes | 14, 7, 10 | 9, 11, 23 | 10, 6, 14 |
| Delete a volume with 3 GiB of data | 10, 10, 10 | 25, 30, 26 | 9, 12, 11 |
| Replace a standby controller and its etcd member | 17, 9, 11 | 15, 7, 19 | 7, 7, 7 |
| The same for the leader | 13, 11, 7 | 9, 15, 13 | 3, 3, 8 |

With the whole default budget for each of the nine servers, a drain saturates the one disk, and the longest
wait was 183 ms.

## Simulator schedules

| schedules | first seed | commit | failures | longest stall |
| --- | --- | --- | --- | --- |
| 1,000,000 | 110,000,000 | `bf70f2d` | none | 3.5 s |
| 500,000 with held faults | 130,000,000 | `bad9d2b` | one stall, fixed in `bf34412` | over 5 s |
| 100,000 with held faults | 150,000,000 | `bf34412` | one stall, fixed in `7a4fe86` | over 5 s |
| 50,000 | 160,000,000 | `7a4fe86` | none | 3.1 s |
| 50,000 with held faults | 170,000,000 | `7a4fe86` | none | 4.3 s |

`buddy simulate --hold-faults` keeps each combination of faults for longer than the stall bound. Each large
run of it has so far found another rare stall, lately about one in 300,000 schedules, so more probably remain.
None of these schedules lost a write, returned a stale read or had two writers.

The repair of a damaged block is paced by `scrub_bytes_per_second` or by the client's reads. It does not
count against the re-copy budget.

## The independent check

A complete run at `bf34412`, on a 32-vCPU virtual machine with a load average of 17 to 35, passed every
verdict:

| `--seed` | requests | longest stall | highest budget use |
| --- | --- | --- | --- |
| 2089882470 | 531,584 | 2.30 s, after SIGKILL of the gateway | 97.8% |

At `99f90eb`, nine further runs of `lower_budget_during_drain` and `drain_with_fast_clocks` passed, with
peaks of 90.8% to 98.3%.

## Power loss on separate machines

On 11 virtual machines (3 control, 6 with two servers each, 2 clients) at commit `bf70f2d`, power was cut
to one server machine twice, to the control leader's zone, to another zone, and to all nine machines. Each zone then
lost power in turn, to read both copies. All 389,488 native and NBD requests on 24 volumes were
linearizable. The longest stall was 1.94 s, counted from the restart of all nine. Budgets on separate
machines are checked in results.md.

## Deployment under systemd

The package and this guide's commands have also been run under systemd 252, outside the test suite, on
four virtual machines. Each ran Debian 12 in a `systemd-nspawn` container, and a local pipe replaced
`ssh`. The data verified through a rolling restart, a reboot and a power loss of all four, and a restore
of the control plane. Containers on one machine covered a controller's move to a new host, and the
package's reinstallation and removal.

## Fuzzing

`scripts/fuzz [SECONDS [TARGET...]]` runs every `*_fuzzer.cpp` under libFuzzer with
AddressSanitizer and UndefinedBehaviorSanitizer. These runs of 240 s, each on one core of a busy
32-core AMD EPYC virtual machine, found no defect:

| target | input | runs |
| --- | --- | --- |
| `frame_fuzzer` | Native frames and the handshake | 928,045 |
| `wire_codec_fuzzer` | Peer and fill payloads | 35,724,009 |
| `nbd_fuzzer` | NBD handshake and transmission | 833,644 |
| `format_fuzzer` | Superblocks, log batches and manifests with valid checksums | 7,234,235 |
| `store_fuzzer` | A store file with corrupted, lost and misdirected blocks | 112,753 |
| `index_page_fuzzer` | Malformed index pages with valid checksums | 16,132 |
| `control_log_fuzzer` | Records of the control log and of backups | 4,779,214 |

No target covers the messages that servers, clients and commands send to the controller, or HTTP.

## Test stages

| stage | what it runs | elapsed | CPU time |
| --- | --- | --- | --- |
| `style` | clang-format on all C++, flake8 on all Python, `mypy --strict` outside `tests/`, and that each seeded bug still applies | 10 s | 11 s |
| `unit` | The `sanitize` build, then CTest | 8 min, of which the tests take 68 s | 56 min |
| `end-to-end` | The `release` build, then pytest with one worker per 8 jobs | 10 min, of which the tests take 400 s on one worker | 25 min |
| `tidy` | clang-tidy 22 on every `.cpp` file and the headers that it includes | 3 min | 24 min |

The times are from one run of `JOBS=12 bash .ci/run` with an empty ccache, on a 32-core AMD EPYC
virtual machine that other work kept busy. CPU time excludes the daemons that the tests start.
Confined to two cores, the end-to-end tests take 12 minutes without the build.

## etcd elections

With the leader paused and the client preferring it, the next append succeeds after 400 ms at the
median, 531 ms at the 90th percentile and at most 580 ms (100 runs; three members on loopback, on
one busy 32-vCPU virtual machine with one virtual disk). A split vote adds another election timeout.

```
cmake --preset release -DBUDDY_BUILD_TESTS=ON && ninja -C build/release control_test
build/release/control_test --gtest_filter='*SilentLeader' --gtest_repeat=100 | grep failover
```
