# Packets and device requests of a write

## Problem

On the full fleet's virtual machines, a server host with 4,760 stored writes/s kept its disk 78 to 87% busy, and received about twice as many TCP segments as messages.
Buddy's user code took 8% of the host. On one machine, saturating writes were also slower than in 0.1.0 (`939eee5`): 135,000/s against 204,000 on three servers in tmpfs.

"Quiet" figures come from an idle virtual machine with 32 AMD EPYC cores and one ext4 disk without FUA or journal. One build had a temporary switch for each change, and
the variants ran in random order, in three rounds on fresh clusters. Counts of packets and device requests come from a busy machine of that type.

## Bare acknowledgements

A capture classified the segments of 24 servers, 1,800 volumes and 300 client loops at 4,500 writes/s. A write has four messages, and had 1.16 bare acknowledgements. Of those,
0.71 followed a reply at once. Linux delays acknowledgements only while it takes a connection for interactive, and stops when that timer has expired once.

| per write | before | `TCP_QUICKACK` 0 after every pause of 30 ms | only after pauses of up to 250 ms |
| --- | --- | --- | --- |
| From the client | 0.59 | 0.45 | 0.46 |
| Between servers | 0.53 | 0.38 | 0.38 |
| All segments of servers | 5.39 | 5.15 | 5.15 |

The last variant was taken, because a rarely used connection gains nothing and would only add a timer. With 25% reads, the segments per write fell from 7.28 to 7.00. The delayed
acknowledgements count in TCP's round trip: the 99th percentile of the connections' retransmission timeouts rose from 220 to 236 ms, and the median stayed at 204.

The rest cannot be removed over TCP. The delay is at most 40 ms on a fast path, and no socket option raises it. A client's connection in a large fleet carries about 4 requests/s, so nearly
every reply needs an acknowledgement of its own. Heartbeats and pings add 0.3 segments per write.

## Device requests

A block trace of three servers on a loop device, at 400 stored writes/s each with 150 copies of 1 MiB:

| per stored write | before | after |
| --- | --- | --- |
| The batch, and its intent record | 1.96 | 1.95 |
| Their flushes, before the kernel merges them | 1.98 | 1.95 |
| The inode, whose time has changed | 0.45 | 0.43 |
| Zeroing and checkpoints | 0.2 | 0.2 |
| The cleaner's reads | 1.37 | 0.13 |

**The cleaner's reads** were a surprise, because earlier counts covered only writes. Half of a segment of lone writes is headers, so the cleaner soon moves every block. It visits them
in volume order, and read each by itself. It now reads the 128 KiB around an isolated block, and keeps them until the pass ends. The memory is the part of the cache that a short log leaves
unused, up to 16 MiB by default. **This helps stores of up to a few hundred MiB.** A pass of a large store has more victims than any cache holds, and still takes one read per lone block. The chunks include the headers, so the bytes read double: 2.2 instead of 1.2 blocks per write.

**One batch in flight.** A second batch starts early to save latency. On a device that is busy with other requests, it adds to the queue instead. These quiet runs forced each limit:

| load | figure | two batches | one |
| --- | --- | --- | --- |
| 24 servers on one disk, 7,200 writes/s | Device writes and flush requests per stored write | 3.98, 4.28, 4.09 | 3.58, 3.72, 3.61 |
| | p50, ms | 2.7, 2.4, 3.3 | 2.7, 2.4, 2.3 |
| | p99, ms | 10.8, 8.7, 11.3 | 9.2, 7.2, 6.7 |
| 6 servers, 30,000 requests/s | p99, ms | 6.9, 6.9, 5.9 | 5.1, 5.9, 5.4 |

A slow device that works in parallel needs the second batch, so the log tells the two apart by the jitter of its latency. A first rule compared the latency with its minimum. It took a disk
that had become uniformly slower for a congested one, and lengthened four handovers of `HandoverStallTest` by a disk write.

## Checkpoints in a burst

A small store checkpointed after 1/16 of its data, which rewrote most of its index five times as often per write as 0.1.0 did. [An earlier attempt](request-costs.md#paired-samples) at a longer log made the
file too large. The log now grows to a quarter of the burst's allowance for garbage, and takes its space out of that allowance.

| quiet | before | longer log | also 4 instead of 2 MiB of pending bulk writes | 0.1.0 |
| --- | --- | --- | --- | --- |
| Three servers in tmpfs, 1,000 writes/s | 133, 135, 135 | 154, 158, 149 | | 201, 214, 204 |
| Depth 128 over NBD, 1,000 writes/s | 54, 61, 55 | 66, 65, 65 | 63, 65, 70 | 68, 77, 71 |
| 1 MiB overwrites, MiB/s | 969, 926, 947 | 1,014, 863, 924 | 1,040, 1,013, 992 | 1,045, 1,150, 975 |
| 1 MiB writes to new space, MiB/s | 812, 676, 715 | 797, 706, 772 | 974, 792, 814 | 857, 760, 706 |

The larger limit had been refused because a small write can wait behind all of it. On a shared disk the `DiskScheduler` sets a much lower one, so that delay remains only for another volume's first write,
and for the bulk writer's own.

## Lookups

The trees of replicas and copies were searched about ten times per write, which took 3.4% of a server's samples at the fleet's load. Both now have a hash index. That is below the noise of any timing.

## Not taken

| variant | result |
| --- | --- |
| Mounting with `lazytime`, for the inode's writes | 0.45 instead of 0.43 per write on Linux 7.3. A file system with a journal has none |
| Allocating 8 instead of 64 segments at a time | 169, 156, 165 against 154, 158, 149 thousand writes/s in tmpfs. On ext4 each allocation waits for the running writes |
| One wake-up for a batch and its record | A trace shows that they mostly complete within one already |
| No wake-up for the primary's own disk | Not built. It is one of five, and the disk's measured latency would include the buddy's, which would confuse the detection of slow servers |

## Result

Three alternating quiet runs of `benchmarks/run scaling tail fill --seconds 3`. The build also has the recycling allocator and the read thread of the same day.

| figure | 0.1.0 | now | ratio of medians |
| --- | --- | --- | --- |
| 3 servers in tmpfs, 1,000 writes/s | 187, 191, 211 | 142, 147, 158 | 0.77 |
| The same with 4 loops each | 508, 540, 536 | 372, 372, 401 | 0.69 |
| 12 servers | 551, 582, 537 | 365, 346, 418 | 0.66 |
| 3 servers, 1,000 reads/s | 375, 354, 437 | 267, 290, 330 | 0.77 |
| `tail`: p99, ms | 10.8, 8.2, 5.9 | 6.4, 6.4, 5.1 | 0.78 |
| Its p50, ms | 1.1, 1.2, 1.3 | 1.9, 2.0, 1.7 | 1.53 |
| `fill`, MiB/s | 927, 887, 995 | 524, 707, 702 | 0.76 |

The longer log has a price: `restart` under saturating writes replays 490 MiB, and took 0.64 and 0.71 s instead of 0.44. After a burst the file has 2.4 times its data.

One run each of `lone --size-gib 1` on a busy machine wrote 5.3, 5.0 and 4.5 blocks per write before, and 5.2, 4.5 and 4.5 now, on thin volumes, on prefilled ones and after a burst. A wrong guess: that the
last figure had risen from the manual's 3.0. It depends on whether the burst's garbage is still being cleaned, and is about 20 within 20 s of the burst.

Two runs of the 24 servers on one disk had 0.10 and 0.11 device reads per stored write, instead of 1.1. Their p99 was 12.3 and 5.1 ms, on another machine than the runs above, so they neither confirm nor refute
that the rule for jitter gains as much as the forced limit.

## What stands in the way

| row | limit, and its measurement |
| --- | --- |
| Segments per write | Four messages, and TCP's acknowledgement of a reply that no request follows within 40 ms. That leaves 0.3 for pings and heartbeats, and 0.2 for other acknowledgements |
| Blocks per lone write | The format takes 3, which is the goal, before any checkpoint. Half of the log is then headers, and a file of at most 1.5 times its data must move each block once: 1.1 blocks, measured by `lone`. Zeroing and checkpoints take the other 1.1 |
| CPU time of a lone write | A server's profile has 63% in the kernel, led by wake-ups, sends and the virtual disk's notifications. No user function exceeds 1.7%. The same code takes 6 us per stored write under saturation, so the rest is the cost of starting cold |
| Latency of a lone write | The [intent record](end-marker.md), 16%, and five wake-ups. Not tried: submitting the send to the buddy before the two disk writes, whose preparation takes 26 to 40 us in a trace |
| `scaling` | A loop's time per stored write is now near that of 0.1.0, 6.2 against 5.9 us in single busy runs, but its batches have 41 writes instead of 60. The `DiskScheduler` allows 0.3 ms of queueing, and counts the loop's own time. With 2 ms, three servers did 173, 178, 172 thousand writes/s instead of 154, 158, 149. A quiet volume would wait that much longer, so it stayed. **The remaining 16% has no measured cause** |
| `fill` | The measure starts directly after a guest's load, and the copy yields to guests until they have been idle for 1 s. In one timeline it ran at 120 MiB/s for that second, and then at 900. 0.1.0 ran at 850 throughout |
| `tail` | Six servers send 45,000 stored writes/s to one virtual disk with one queue and no FUA, and each batch takes two durable writes. 0.1.0, with one, misses the goal too |
| Depth 128 and 1 MiB writes | One loop per member, and 6 to 7% for intent records. With the longer log and the larger limit, they are at 0.92 and 0.97 of 0.1.0 in the table above |
