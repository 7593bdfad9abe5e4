# What the fixes of 0.5.0 cost one volume

**Question.** Every request now carries 56 more bytes, for the write's identity and the writer's evidence. A primary also notes each unconfirmed write, and
checks a limited key once more. Does one volume with one writer get slower?

**Method.** `benchmarks/run nbd vhost_user --seconds 2 --sustained-seconds 3 --size-gib 1` with six jobs, on an otherwise idle virtual machine with 32 AMD
EPYC cores and ext4. 22e8773c and 9607ad79 ran alternately, three times each. The gateway's key has self-attach, and the writer is not shared, so neither
the check of a limited key nor the write records were measured.

| job | 22e8773c | 9607ad79 |
| --- | --- | --- |
| NBD, 4 KiB write at depth 1, p50 in ms | 0.461; 0.457; 0.553 | 0.465; 0.408; 0.416 |
| NBD, 4 KiB writes/s at depth 128 | 57,900; 70,000; 59,600 | 62,400; 58,600; 57,000 |
| NBD, 4 KiB read at depth 1, p50 in ms | 0.153; 0.165; 0.169 | 0.179; 0.181; 0.183 |
| NBD, 4 KiB reads/s at depth 128 | 75,700; 89,300; 76,500 | 90,100; 78,100; 86,300 |
| NBD, 1 MiB writes, MiB/s | 986; 788; 925 | 910; 935; 917 |
| NBD, mixed sizes at depth 32, MiB/s | 453; 372; 400 | 407; 349; 378 |
| vhost-user, 4 KiB write at depth 1, p50 in ms | 0.512; 0.464; 0.480 | 0.400; 0.448; 0.512 |
| vhost-user, 4 KiB writes/s at depth 128 | 56,100; 62,000; 53,900 | 58,000; 56,800; 56,700 |
| vhost-user, 4 KiB read at depth 1, p50 in ms | 0.160; 0.168; 0.168 | 0.176; 0.168; 0.184 |
| vhost-user, 4 KiB reads/s at depth 128 | 85,200; 86,000; 84,400 | 77,100; 80,900; 66,500 |
| vhost-user, 1 MiB writes, MiB/s | 1,021; 906; 1,022 | 974; 1,076; 864 |
| vhost-user, mixed sizes at depth 32, MiB/s | 392; 405; 376 | 378; 401; 421 |

**Result.** No write job is slower beyond the spread of the runs. Two read jobs are, in all three runs: a lone read over NBD by 10%, and reads at depth 128
over vhost-user by 9%. The same reads at depth 128 over NBD are not, so chance is not excluded. The cause was not traced.

## The full cell

The drill of one full-size cell (252 servers, 18,750 volumes, 50,000 writes/s, with the leader's zone cut off) ran on such a machine, alternately and three
times each. The host took processor time from the first run of each. 8b74a1ce still had the [change of the client's window](queue-or-path.md), which was undone later.

| figure | 22e8773c | 8b74a1ce |
| --- | --- | --- |
| Stall of 99% of the affected volumes, s | 0.86; 0.49; 0.44 | 0.49; 0.45; 0.45 |
| Write p99 before the cut, ms | 63; 26; 16 | 32; 18; 18 |
| Write p99 after the heal, affected volumes, ms | 94; 61; 59 | 82; 61; 55 |
| Heal to two copies, s | 45; 37; 37 | 36; 37; 36 |
| Processor time of a run, s | 2,519; 2,398; 2,450 | 2,377; 2,452; 2,435 |

No difference exceeds the spread, and no run had a wrong read or a lost write.
