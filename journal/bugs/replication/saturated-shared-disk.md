# Volumes stall while another program saturates their only disk

**Found by** the model that ran [`fast-writers` beside fio](../../decisions/overload.md#fast-writers-on-a-saturated-disk).

**Symptom.** Volumes stalled for as long as fio ran. Three operations of the servers took over 10 s, although a 4 KiB `O_DSYNC` write took at most 0.4 s
in a separate run without Buddy.

**Repetition.** Nine servers and etcd shared one ext4 on a loop device, whose FUSE file in memory served 400 MiB/s in arrival order. The scenario's load ran
without its cut, while four fio jobs wrote blocks of 1 MiB for 15 s. A fifth overwrote 4 KiB with `O_DSYNC` at the same time. The build only added a log
of slow operations. Each row is one run, and the times are maxima in seconds.

| fio's depth | requests/s | fio's 1 MiB write | fio's `O_DSYNC` write | a server's operation | stall |
| --- | --- | --- | --- | --- | --- |
| 24 | No cluster | 1.1 | 1.1 | | |
| 24 | 600 | 0.5 | 3.0 | 3.4 | 15.2 |
| 32 | 2,000 | 0.9 | 4.4 | 5.0 | 19.6 |
| 128 | 2,000 | 2.6 | 4.2 | 4.5 | 16.6 |

**Cause.** The separate run was the wrong reference. Beside other durable writers, any program's durable write takes seconds on that file system, probably
because it waits for journal commits of several device round trips each. The disks and etcd are then outside the stall bound's conditions, and no
failover can help. The stalls ended with fio, and no run had an error, a wrong read or a lost write.

No operation took 10 s, and no disk was reported as failed. Nothing was changed.

**Test.** `StormTest.BacklogClearsAfterEveryDiskAndTheLogTookSeconds` keeps the stall bound while every operation takes up to 0.4 s, and clears the backlog
after operations of up to 5 s. It passed with 60 seeds.
