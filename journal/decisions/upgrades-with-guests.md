# Upgrades with running guests

## Problem

The upgrade had been tested on one cell, and its only guest used NBD. The upgrade from 0.3.0 had been tested on a local cluster
with qemu-io, so nobody had followed the changelog on the files of `buddy init`.

All runs below had one 32-core virtual machine with other work, a load average of 40 to 130, and ext4. The guests ran in
software emulation.

## To the next version, in three cells

`tests/guest/test_rolling_upgrade.py` has 18 servers in three cells, and two gateways, one of them without self-attach. Each gateway has a
guest on NBD and one on vhost-user-blk, whose eight threads verify every read. fio, qemu-io and a libnbd writer run beside them.
No client reconnects. During each step, the leader and a random server of every cell are killed.

No run had an error, a closed connection or a wrong byte. The table has the longest request in seconds, on `d95ee833`.

| step | libnbd writer, runs 1 and 2 | guests, runs 1 and 2 |
| --- | --- | --- |
| Boot, without a fault | | 1.36, 0.40 |
| Upgrade | 0.29, 0.07 | 1.60, 0.64 |
| Back | 0.43, 0.10 | 2.01, 0.51 |
| Second upgrade | 0.27, 0.14 | 0.63, 0.50 |
| Finalization | 0.32, 0.16 | 0.49, 0.63 |
| Rotation of all keys | 0.24, 0.32 | 0.36, 0.46 |

A guest's figure is mostly its own scheduling: eight threads share one emulated processor. Run 1 had five cores, which builds also used. It
failed after these steps by a mistake in the test, which tried a gateway's old key with a command that no such key may run.

Three later runs had no error either:

| run | commit | longest request of the libnbd writer, and of a guest | result |
| --- | --- | --- | --- |
| 3 | `b5ee82fe` | 0.10 s, 0.40 s | Every step passed. The last wait for a heal timed out after 120 s |
| 4 | `b5ee82fe` | 0.04 s, 0.28 s | Stopped by hand during the second upgrade, to start run 5. `ok-to-stop` was waiting for a replay |
| 5 | `22416cad` | 0.34 s, 0.85 s | Passed. From its first upgrade on, it was confined to five cores that other work also used |

A guest that saturates its volume slows the replay to 20 to 250 KiB/s, as the latency feedback intends. A rolling restart then
waits for minutes before the next zone. After run 3, the test's waits for a heal became the documented deadline of 600 s. It still allows each
`cluster restart` only 300 s, so it may time out where the guests are faster.

In run 3, `buddy status` showed `about 0 B remaining` for the last 90 s or so, while the replay still sent about 60 KiB/s. The deadline's
floor derives from that estimate, so one that is too low could let a replay miss its deadline. That was not observed, and has no test.

## From 0.3.0

`tests/guest/test_upgrade_from_release.py` deploys `cf285776` on loopback addresses, with a stand-in for ssh and systemd. It has a guest on
a bare name, one with a tag, a libvirt guest with ext4, three snapshots, a finished clone, and one that still reads its parent. It follows
the changelog, moves to a key per host, adds a cell and restarts everything once more. After each step it reads all data back.

The guests continued in all four runs, and no byte differed. Their longest requests across the stop took 12 to 38 s. Three of the eight took 31.0 s, which
is QEMU's back-off of 1, 2, 4, 8 and 16 s. The longest request of the later steps took 1.04 s.

A fifth run passed on `b5ee82fe`. One on `22416cad`, on five cores at a load average of 170, passed every step up to the last rolling restart,
with 41 s for the longest request across the stop. It then timed out, so its file system was not checked. A restarted etcd member had exited with
"another etcd member uses it". The [stand-in for systemd](../bugs/testing/restart-before-the-last-thread.md) was at fault.
With that fixed, a run on `a3344ef7` passed every step and the file system check, with 40 s for the longest request across the stop.

| the manual said | what happened |
| --- | --- |
| Add a cell, and run `buddy-rolling-restart --role controller` | [It failed](../bugs/operations/added-cell-stops-rolling-restart.md) |
| A guest continues if the stop is shorter than its `reconnect-delay` | It needs 16 s more for the back-off. A guest of Debian's libvirt pauses, and needs `virsh resume` |
| Run `key rotate`, and then `key revoke client` | The first `key rotate` fails until the hosts' files are copied again. Programs on `client.key` need a new key first |
| Nothing about self-attach | Every gateway's new key still opens every volume, and so does that of each later gateway while `credentials/client.key` exists. A tagged guest continues and reconnects after its gateway's key is replaced by one without it |

A program that was linked with 0.3.0 was refused with the reason, and worked with the new `libbuddy.so`. A local cluster of 0.3.0
got a key per process from `cluster up`, and a second cell from `--cells 2`.

## The other guest tests

Of the twelve other tests in `tests/guest`, eleven passed on `12ab10e4`. `test_guest_survives_killed_gateways_restarts_outages_and_a_resize` timed out after
120 s in a wait for a heal, at a load average of 75. Its guest saturates the volume, so the replay of 13.6 MiB ran at about 85 KiB/s. That is
within the replay's deadline of 10 minutes, which is longer than the test's timeout. The test is unchanged.
