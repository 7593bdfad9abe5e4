# The speed goals of one volume: verdict

Each goal is a ratio to 0.3.0 (`cf285776`). It stands for twice the speed of Vitastor 3.2.3, or the hardware's limit where that is lower. A row passes if it meets
its goal through NBD or vhost-user-blk, or is within 15% of a measured limit. No row should be behind 0.1.0 (`939eee5`).

**Seven of the 14 rows pass. Three rows are 10 to 28% behind 0.1.0.** [read-path.md](read-path.md) and [write-path.md](write-path.md) have the changes.

## Method

The three versions alternated three times on an idle virtual machine with 32 AMD EPYC cores and one virtual disk. "Now" is `cf05518f`. Each run started three servers,
filled 2 GiB, and ran each job for 2 to 4 s with fio over NBD, with 1 MiB requests at depth 8. Those runs verified no data. `benchmarks/run vhost_user`, which does,
followed each round. The limits were measured on the same machine directly afterwards.

The host took 46 s of CPU time from the guest during these nine minutes, and the ranges of most rows overlap. 0.3.0's second run and the first through vhost-user-blk
were the slowest by far. The ratios are of medians, and one within 20% of its goal could go either way.

## Rows

| row | 0.1.0 | 0.3.0 | now | vhost-user-blk | to 0.3.0 | goal | to 0.1.0 | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600 writes/s, p50, ms | 0.66 (0.65-0.87) | 0.79 (0.77-1.24) | 0.55 (0.54-0.73) | 0.90 | 0.69 | 0.8 | 0.83 | Met |
| Their CPU time, us | 432 (426-560) | 511 (505-715) | 369 (347-468) | 444 | 0.72 | 0.7 | 0.85 | **Missed** |
| Their KiB on the disk, which etcd shares | 29.2 | 36.0 | 26.7 | 22.9, servers only | 0.74 | 24 KiB | 0.91 | Met by the servers' own writes |
| Three idle servers, % of a core | 1.83 | 0.74 | 0.57 (0.55-0.63) | | 0.76 | 0.4 | 0.31 | **Missed** |
| Write at depth 1, p50, ms | 0.37 (0.34-0.55) | 0.68 (0.59-1.34) | 0.38 (0.37-0.51) | 0.50 | 0.55 | 0.6 | 1.02 | Met, and at the limit of 0.38 |
| Writes/s at depth 128 | 69,700 (50,100-72,500) | 52,900 (41,200-56,500) | 68,300 (61,600-72,400) | 50,700 | 1.29 | 1.6 | 0.98 | **Missed** |
| (The same, skewed) | 16,700 | 46,400 | 60,200 (57,500-68,000) | 58,300 | 1.30 | 1.6 | 3.59 | |
| Read at depth 1, p50, ms | 0.151 (0.151-0.175) | 0.200 (0.167-0.253) | 0.194 (0.161-0.210) | 0.168 | 0.97 | 0.7 | **1.28** | **Missed** |
| Reads/s at depth 128 | 85,200 (77,700-86,900) | 74,200 (41,400-75,000) | 83,600 (79,200-96,200) | 78,000 | 1.13 | 1.6 | 0.98 | **Missed** |
| 1 MiB writes, MiB/s | 1,137 (1,136-1,215) | 801 (667-885) | 1,027 (948-1,227) | 968 | 1.28 | 1.2 | **0.90** | Met |
| 1 MiB reads, MiB/s | 2,152 (1,818-2,267) | 1,608 (1,237-1,715) | 1,884 (1,455-1,899) | 1,478 | 1.17 | 2 | **0.88** | **Missed** |
| The same after random writes | 626 (612-686) | 717 (660-744) | 970 (816-972) | 982 | 1.35 | 1.7 | 1.55 | Within 15% of the disk's limit |
| Mixed sizes at depth 1, requests/s | 1,650 (1,442-1,708) | 1,207 (1,202-1,495) | 2,152 (1,319-2,411) | 1,818 | 1.78 | 1.7 | 1.30 | Met |
| At depth 32, MiB/s | 396 (385-396) | 252 (245-297) | 422 (362-484) | 436 | 1.67 | 1.65 | 1.07 | Met |
| On tmpfs, CPU time per read; write, us | 23.4; 37.5 | 33.5; 41.4 | 23.1; 38.0 | 18.5; 29.6 | 0.69; 0.92 | 0.5 | 0.99; 1.01 | **Missed** |

A faster version makes more random writes before the fragmented read. After exactly 200,000, now reads 1,139 MiB/s (1,098-1,166) with 85 device reads per MiB, and
0.3.0 849 (797-922) with 138. fio gets 103,000 reads per second (99,700-117,000) from the disk with a similar mix, 90% of 4 KiB and 10% of 100 KiB, which allows
1,210 MiB/s. So only fewer device reads would help: a longer queue for the read thread, and spanning gaps of 15 blocks, gave 0.98 to 0.99. In that series the thread
itself gained only 5%. After 18,000 writes, as many as Ceph completes in these jobs, another machine read 1,658 MiB/s (1,042-1,753).

## What stands in the way

| row | measured limit | what lies between |
| --- | --- | --- |
| CPU time of a paced write | 175 us in a program that only forwards and writes | A flat profile: each of the loops starts with cold caches after its sleep |
| Idle servers | None measured. Heartbeats every 200 ms need a computed 0.15% | Not worked on |
| Writes at depth 128 | 107,100/s, fio against a server that stores nothing | One loop per member, and two durable writes per batch on a disk without FUA |
| Read at depth 1 | 0.148 ms in the forwarding program, and 0.121 through shared memory | 0.046 ms, which no profile has explained. An earlier series had 0.187 against 0.177 for 0.1.0, so part of that gap is drift |
| Reads at depth 128 | 101,400/s, fio against that server, and 147,300 from the disk. The goal needs 118,700 | The result is 82% of the first. Each request passes five threads, whose wake-ups took 100 to 200 us each in a trace, so 128 requests do not keep them busy |
| 1 MiB reads | 3,185 MiB/s for one TCP stream, and 3,442 from the disk. The goal needs 3,216 | The primary's loop takes 550 to 600 us per MiB: 314 for the send, and the rest for two checksums and the disk reads. It would need a second loop per volume, or reads from the buddy |
| CPU time on tmpfs | None measured | The kernel passes each operation on tmpfs to a worker thread. On the disk, it has about 60% of a server's samples and 69% of the gateway's |

vhost-user-blk is still not clearly faster than NBD in this table, although its paired samples gained 19 to 41% at depth 128. Its load generator differs: it checks every
sector, and returns requests in groups. The daemons need 7 to 29% less CPU time per request through it. No guest with hardware virtualization has been measured.

## The runs behind the manual's table

`benchmarks/run --seconds 2 --sustained-seconds 2 --size-gib 1`, at `986c8a0e`, on another such machine, whose speed fell during the series.

| job | NBD | vhost-user-blk | library |
| --- | --- | --- | --- |
| Write at depth 1, ms | 0.43, 0.59, 0.59 | 0.42, 0.51, 0.61 | 0.40, 0.40, 0.35 |
| Writes/s at depth 128 | 50,400, 42,900, 44,700 | 59,500, 50,100, 42,900 | 52,100, 49,400, 59,200 |
| Reads/s at depth 128 | 99,600, 71,000, 64,700 | 87,500, 63,400, 64,500 | 104,000, 110,200, 98,000 |
| 1 MiB reads, MiB/s | 1,695, 1,533, 1,356 | 2,249, 1,740, 1,500 | 2,323, 2,160, 1,418 |
