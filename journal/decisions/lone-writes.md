# The cost of a lone write

## Problem

A fleet's server takes 400 writes/s, so nothing batches. At 600 paced writes/s, `4b5aa8b` used 765 us of CPU per
write in the servers and the gateway, against 20 us in the servers at depth 128. Three idle servers used 2.4% of a
core. `benchmarks/run paced guests` measures both.

Figures come from virtual machines with 32 AMD EPYC cores, loopback and one ext4 disk. "Quiet" means an idle
machine and medians of seven interleaved rounds of 1 s. A switch without effect moved such a median by 8%. "Loaded"
means a machine with a load average of 40 to 120.

## The floor

A C program of 40 lines had three processes with one io_uring each. It forwarded 4 KiB from a Unix socket over two
TCP connections, and wrote 8 KiB durably to a prewritten file in two of them. It had no checksum, index or timer.
Quiet, at 600 writes/s:

| variant | gateway, us | primary, us | buddy, us | total, us | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A send's completion ends the wait, as in `4b5aa8b` | 69 | 119 | 79 | 266 | 0.50 | 1.11 |
| It does not | 37 | 97 | 76 | 209 | 0.42 | 1.12 |
| The same with registered buffers and ring | 39 | 101 | 78 | 216 | 0.44 | 1.12 |

Three single runs on a noisier host gave 106-118 us without the disk, and 296-424 us with a blocking `pwritev2`.
Writing 4 KiB instead of 8 gained nothing, so the header block costs only bytes. The best of all runs with the disk
had 174 us, and the best p99 was 0.66 ms.

So the goals of 200 us, 0.41 ms and 0.66 ms are at or below the test machine's floor. A write needs six wake-ups and two
notifications of the virtual disk, all with cold caches. The kernel's workers use another 140 us for the flushes,
because the disk has no FUA.

This ext4 has no journal, and then writes the inode's block whenever the modification time has changed: in 112 of
325 traced flushes. On a loop device, 1,200 paced durable writes took 1,732 device writes without a journal, 1,705
with `lazytime`, and 1,200 with a journal.

## Polling only for dependent requests

The old rule polled while the mean of about 32 waits was under 250 us. Each send's completion counted as a wait of
zero, so a primary polled all the time above an estimated 800 writes/s, and during each burst with which a paced guest
catches up.

`82bd8e4` weighted the waits by their duration, and counted a wait as part of a chain only if the disk or the stream
of the latest send ended it. That stopped the polling at depth 4 too. Each stream now remembers its own last send.

| loaded, single runs, 9 servers in tmpfs | before | after |
| --- | --- | --- |
| `buddy bench`, 1,800 requests/s on 200 volumes for 4 s: its CPU time | 1.59 s | 0.40 s |
| Its calls of `sched_yield` | 1,498,000 | 0 |
| The servers' CPU time at 8,000 requests/s | 8.5 s | 4.8 s |
| Their calls of `sched_yield` | 6,077,000 | 3,400 |

These runs include the next two changes. At 8,000/s the load generator still polled for its own timers, so waits
that end in a timeout no longer count.

A wrong guess: that polling explains the 765 us. On the quiet machine the new rule alone changed 453 us to 440. It
matters at 600 writes/s only when the disk stalls, where there were 128 yields per write.

## Sending and waiting in one system call

A send completes during its submission, which ended the wait, and the loop called `io_uring_enter` a second time.
Skipping that return gained nothing on the loaded machine (ratio 0.995), and was nearly dropped. On the quiet one it
took 440 us to 414, the gateway's share from 104 to 82, and the p50 from 0.63 to 0.59 ms. That is far more than a
system call costs, probably because the woken process preempts a sender that is still runnable.

Waiting for one more completion is not enough, because a send to a full socket would then hide the next event.
Suppressing successful completions would have to infer success from their absence. So the send does not block, and a
linked request ends the wait only if the send is incomplete.

Used for every small send, it slowed writes at depth 1 from 0.39 to 0.41 ms, and reads from 0.17 to 0.19 ms. The
probable cause: with three requests in a submission, the kernel holds back the disk's until the send has finished. A
polling loop therefore sends as before.

## The idle scrub

A small store was read completely every ten minutes, where a full one takes 11 days. Three runs on the noisier host:

| scrub of 2 GiB | share of a core, three servers | wake-ups per second |
| --- | --- | --- |
| Every ten minutes | 2.1-2.3% | 176 |
| The same in chunks of 1 MiB instead of 128 KiB | 0.9-1.2% | 80 |
| None | 0.6-0.8% | 73 |

A pass now takes at least a day, or runs at 32 KiB/s. **This helps only stores below 3.6 TB.** A full server still
reads 320 chunks per second, which extrapolates to 9% of a core here, as much as its writes. Larger chunks would
save most of that, but a request can wait behind one, and that cost was not measured.

## Not taken

| variant | result |
| --- | --- |
| No `statx` after a write | 2-6% less CPU time loaded, 5-13% quiet. `fstat` would miss a renamed store, which must fail before its next acknowledgement |
| One persistent timeout request instead of a timeout per wait | 2-4% loaded, within the noise quiet |
| A registered ring descriptor | Within the noise |
| No zeroing of new segments | p50 0.62 instead of 0.59 ms, p99 1.58 instead of 1.43 |
| Zeroing without flushes, in pieces of 128 KiB or 1 MiB | p99 1.42 and 1.35 ms: within the noise. Zeroing had been the suspect for the p99 |
| mimalloc, a heap in huge pages, or a larger thread cache | Ratios of 1.00, 0.99 and 0.99, although `malloc` is the top user symbol |
| Code in huge pages | Ratio 1.03, loaded |
| Link-time optimization with `-fno-plt` | Ratios of 0.91, 1.02, 1.00 and 0.96, loaded: too uncertain for the longer links |
| Fewer clock reads | All of them are 2% of the samples |

Log writes do not use io_uring's worker threads, and watermarks already travel with other frames.

With 150 copies per server and 48 clients, the kernel has 63% of a server's samples, and 68% of a gateway's with 30
guests. The rest is flat: the largest functions are the lookups of a volume in `CopyTable` and `ReplicaTable`, with
4% together. fio sends a request's header and data separately, which often wakes the gateway a third time.

## Result

`d377641` against `4b5aa8b` on the quiet machine, as medians of seven interleaved runs. The ranges overlap in every row.

| job | `4b5aa8b` | `d377641` |
| --- | --- | --- |
| 600 writes/s: CPU time, us | 489 | 427 |
| Write at depth 1, p50, ms | 0.379 | 0.371 |
| Read at depth 1, p50, ms | 0.169 | 0.161 |
| Reads/s at depth 4 | 14,500 | 15,400 |
| Reads/s at depth 128 | 71,700 | 68,400 |
| Writes/s at depth 128, directly after 1 MiB overwrites | 26,800 | 26,300 |
| 1 MiB reads, MiB/s | 1,662 | 1,616 |
| 1 MiB writes, MiB/s | 828 | 742 |

Profiled side by side on the loaded machine, the floor program took 208 us and Buddy 380. Of the difference, 78 us
are user code, 55 us context switches, 15 us submissions and 11 us `statx`. Not tried: sparing the primary the wake-up
for its own disk, which needs a second ring and moves that completion's work behind the buddy's reply.
