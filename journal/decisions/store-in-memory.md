# File operations per write, in memory and on a disk

## Problem

In a full-size cell on tmpfs, the kernel's workers for io_uring had 10% of the samples. On the fleet, a host made 17,200 device writes/s for 4,760 stored writes.

`store_benchmark --volume-size 512KiB --lone-writes 400` has a server's load, and 150 copies. These were its file operations per write:

| operation | count | KiB |
| --- | --- | --- |
| Batch | 0.98 | 7.9 |
| Intent record | 0.98 | 3.9 |
| Writes of checkpoints and of the cleaner | 0.14 | 16.0 |
| The cleaner's reads | 0.21 | 18.1 |
| Allocations, deallocations and their syncs | 0.026 | |
| Superblocks and the checkpoints' syncs | 0.015 | |

On tmpfs, io_uring passes every one of them to a worker thread: 36,350 of 36,504 requests, against 1,011 of 35,439 on ext4.

## Tried and removed: copying in the loop

In fcef13b4, on tmpfs, the event loop copies up to 128 KiB itself. It does so when an empty request completes, so that the send to the buddy still leaves first, and no callback runs inside its call. Longer transfers and
allocations stay with the workers. So does a write while one of those may hold the file's lock, which would block the loop.

**This gains nothing on a disk,** so a later commit removed it: it was a second I/O path that improved only the benchmark. It shows that the workers for tmpfs cost about a tenth of the cell's
processor time, and half of its context switches.

Three alternating runs on a quiet 32-core virtual machine, with the cell's load and no fault. The figures cover all processes, and include the changes to the cleaner.

| figure | before | after |
| --- | --- | --- |
| Processor time per request, us | 362, 337, 349 | 327, 309, 299 |
| Context switches per request | 6.0, 6.6, 6.3 | 3.1, 3.5, 3.0 |
| Write p99 in the worst window, ms | 53, 39, 43 | 30, 16, 31 |

The store then had about 10% of a server's samples in the kernel: 3.7% for writes, 2.7% for `statx`, and 1.8% for reads. A trace of one store found no refused write, and a p99 of 0.1 ms for its
batches. Its slowest writes waited for a core, mostly while no checkpoint ran.

## On a disk

The same runs had 15 servers with 4,000 requests/s on one virtual disk, whose ext4 has no journal, and which has no FUA.

| figure | before | after |
| --- | --- | --- |
| Writes per stored write, in the disk's statistics | 4.15, 4.22, 4.20 | 4.22, 4.18, 4.19 |
| Flushes that reached the device | 1.07, 1.13, 1.09 | 1.12, 1.03, 1.10 |
| KiB written; reads | 17.6 to 18.0; 0.25 | 17.6 to 18.2; 0.25 |
| Context switches per request | 21.0, 21.0, 21.4 | 20.8, 20.9, 20.9 |
| Processor time per request, us | 648, 559, 606 | 603, 608, 567 |
| Write p99, ms | 3.5, 2.7, 3.6 | 2.9, 3.1, 2.7 |

## What stands in the way

The disk's statistics count each request for a flush as a write, before the kernel merges them. So the 4.2 are two writes, their two flush requests, and 0.2 to 0.5 for the inode and the background,
as in [the earlier block trace](write-path.md#device-requests). The second write is the intent record, which [no layout can avoid](end-marker.md). Without FUA, a kernel worker wakes for each durable write, and sleeps for the
inode and for the flush. Those are most of the 21 context switches.

| not taken | reason |
| --- | --- |
| Two plain writes and one `fdatasync` | [Measured earlier](end-marker.md#what-the-record-costs) as 70 to 90 us slower per write. Its processor time was not measured. It could gain only on a device with a write cache and no FUA |
| `fstat`, or `statx` relative to the directory | It would miss a renamed file or directory |
| More garbage in a small store, which now moves 2.2 blocks per write | Its file would exceed 1.5 times its data |
