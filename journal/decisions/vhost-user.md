# Serving vhost-user-blk

## Problem

Over NBD, every request of a guest crosses QEMU's block layer and a socket. libvirt 9.0 also cannot make an NBD disk
reconnect, so a gateway's crash paused its guests.

## Library or own code

libvhost-user, libblkio and SPDK are not in Debian 12. DPDK's `rte_vhost` needs 14 other libraries and lacks the block
layer. Both it and the other complete back end that we read have their own threads, whereas ordering, limits and fencing
live on a volume's loop. So the back end is written on that loop, and shares `CommandExecutor`, `CommandQueue`,
`MemoryBudget` and `ExportOpener` with NBD.

## How a socket comes to exist

The gateway has no port for commands, and the command may run on another host.

| option | outcome |
| --- | --- |
| An NBD option on the gateway's own socket | Works only on the gateway's host |
| A `transport` in the attachment table, which the gateway watches | Needs a watch per volume, gives gateways their tokens unasked, and the command would poll for the path |
| The leader relays the command on the gateway's control connection | Chosen. The leader stores nothing, and the table does not know the transport |

A detach is relayed to the gateways that follow the volume's route, and waits 250 ms at most, because a replacement often
concerns a dead host. Each gateway also asks the primary at its start, when a connection ends, and once a minute. "No such
volume" is also what a controller with an empty log says, so that answer alone removes no socket that has a guest.

## One recovery path

A timeout, a fence, `resize --reconnect`, a crash and a replacement of the gateway all end the same way: open a new
generation, and read the requests in flight from the guest's queue again. No request is kept across generations, so the path
that a crash needs is the one that runs most often. A replacement therefore waits for no request. The price is that of any
resend: a shared writer's unacknowledged write may take effect twice.

## A migration away from a dead gateway

QEMU 7.2 completes such a migration, without the inflight region. The destination would take the used index as the next
request, and so repeat completed requests from reused descriptors. Evacuating a host whose gateway is down is a likely
action, so a documented limit was not enough.

| option | outcome |
| --- | --- |
| Complete in order | Every read would wait for earlier writes, without end if one waits for space |
| Derive the set from the histories of the two rings | The guest overwrites the available entry of a slow request |
| Permute the available ring | A device must not write it |
| Keep the heads in the used ring's entries beyond the used index | Chosen. Those are the device's, and as many as there are requests in flight. It costs up to three stores per request |

The record's end is the available event index. SeaBIOS allocates no room for that field, so the record needs `EVENT_IDX`.
It could replace the inflight region, except for the order and for such drivers.

## Memory that the front end can truncate

Requiring `F_SEAL_SHRINK` would refuse `memory-backend-file`, and a hugetlbfs page can be missing anyway. A `SIGBUS` handler
instead replaces the mapping with zeros and sets a flag. The flag is checked between the copy of a payload and its
submission, and before each completion.

## Speed against NBD

The release build of `f1f6d842`, with `buddy bench` as the guest on both protocols, three servers on one virtual disk and a volume of
1 GiB. The whole cluster and the bench shared 4 cores of a virtual machine at a load average of 70, so only the ratios mean anything,
and most ranges overlap. These are medians and ranges of three alternating runs of `benchmarks/run vhost_user` and `bench_nbd`, with
`--seconds 2 --sustained-seconds 2 --size-gib 1`. Every read was verified.

| job | vhost-user-blk | NBD | gateway CPU per request in us, vhost-user-blk; NBD |
| --- | --- | --- | --- |
| Paced 4 KiB writes, p50 ms | 0.58 (0.51-0.86) | 0.64 (0.64-0.70) | 66; 68 |
| 4 KiB write, depth 1, p50 ms | 0.30 (0.27-0.45) | 0.42 (0.38-0.46) | 79; 81 |
| 4 KiB writes/s, depth 128 | 29,100 (22,400-29,500) | 30,900 (23,100-31,900) | 7.8; 8.3 |
| The same, skewed | 29,500 (26,300-31,300) | 24,200 (22,400-27,900) | 7.5; 8.8 |
| 4 KiB read, depth 1, p50 ms | 0.14 (0.10-0.15) | 0.13 (0.13-0.15) | 58; 66 |
| 4 KiB reads/s, depth 128 | 34,000 (27,800-35,900) | 36,800 (35,900-45,500) | 12.7; 7.6 |
| 1 MiB writes, MiB/s | 452 (337-468) | 399 (324-414) | 647; 609 |
| 1 MiB reads, MiB/s | 1,052 (756-1,138) | 777 (761-895) | 412; 467 |
| The same after random writes | 619 (569-729) | 620 (565-664) | 503; 513 |
| Mixed sizes, depth 1, requests/s | 1,293 (798-1,342) | 952 (852-1,172) | 67; 65 |
| Mixed sizes, depth 32, MiB/s | 191 (117-194) | 184 (133-210) | 26; 29 |

So the protocol changes little in the cluster. The work that it saves is that of QEMU's NBD client, which this comparison lacks.

Small reads at depth 128 were slower, also on tmpfs: 36,800 against 47,700 per second, at 12.5 against 6.8 us in the gateway. The copy
into the guest's memory was 23% of the gateway's profile. With NBD, the client pays for those cache misses. Neither `rep movsb` for that
copy nor another spacing of the bench's buffers changed it. A spot check with an `-O1` build of `51fda905` on tmpfs showed no such gap:
52,000 to 59,000 per second at 5.3 to 6.0 us in four runs, against 56,800 at 4.9 us in one. The cause of that change was not isolated.

## Wrong guesses

- A write that lacked space was at first simply repeated each second. A later discard of its range was acknowledged meanwhile, and then
  overwritten. Now a request that overlaps a held one is held too, and repeated after it.
- A socket's path was at first derived from the gateway's settings at each start, so a guest could not reconnect after they had changed.
- The first libvirt guest never booted, and the firmware's limits on request sizes were suspected. It hung in the same place on
  qemu-storage-daemon. The boot sector is loaded over code that TCG has already translated.
- One migration in about twenty ended with the guest's `id 1 is not a head`, after a replacement of the gateway, so the dirty log was
  suspected. Comparing the memory of the paused source and destination showed 16 to 85 different pages in each of 26 migrations,
  half of them with virtio-blk over NBD. With 8 KiB more memory, all 18 were identical, 13 of them with a replacement under way. So
  QEMU 7.2 loses a TCG guest's own writes at the usual sizes. The guest test now uses the odd size, and compares the memory.
- The guest test at first passed without the record in the used ring, because a slow guest's requests rarely complete out of order.
  It now kills the gateway during a stall, while the guest keeps asking for the serial number, and then fails without the record.
