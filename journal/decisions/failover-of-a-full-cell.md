# The failover of a full-size cell

## Problem

In `scenarios/full-cell.toml`, 99% of the affected volumes should resume within 0.30 s of the cut of the leader's zone. 0.4.0 needs 0.49 to 0.57 s.
**The goal is not met.** The control plane now finishes earlier, but the p99 is unchanged within its noise, because it follows the machine's processors.
All figures are from before the cheaper sends and the cheaper router, and the final commit has not been timed against its parent.

## Method

All runs are on a quiet 32-core virtual machine with tmpfs, at the scenario's size and load, but with the cut after 12 or 15 s and no heal. A temporary patch
recorded each step of each volume in a mapped file, and selected the variants through an environment variable. A script read every thread's `schedstat`.
Times are in ms after the planned cut, which `nft` carries out up to about 20 ms later. A volume is *waiting* if it had a request when its route arrived.

The drill's p99 is over a tenth of the volumes, each of which gets one write between 150 and 550 ms. If that takes 100 ms or more, the stall counts from the cut.
So the p99 is about the last moment at which 1% of the writes still take 100 ms, whatever the reason.

## Where the time went

| | before, two runs | after, two runs |
| --- | --- | --- |
| Limit: the silence that marks a zone | 150 | 150 |
| The new leader found the zone silent | 161; 173 | 169; 175 |
| It led | 179; 237, with an election in etcd | 190; 194 |
| Links failed: half, last | 209, 229; 224, 250 | 166, 172; 180, 185 |
| Grants: half, 90%, last | 245, 332, 446; 287, 404, 586 | 227, 262, 270; 257, 283, 287 |
| Commit requests: half, 90%, last | 286, 369, 479; 316, 435, 617 | 244, 282, 312; 273, 309, 329 |
| Routes at the client: half, 90%, last | 348, 419, 498; 521, 619, 792 | 298, 331, 349; 335, 421, 434 |
| Waiting volumes resumed: half, 90%, last | 387, 439, 513; 747, 846, 865 | 327, 359, 376; 362, 502, 522 |
| The drill's median and p99 | 280, 469; 760, 864 | 90, 476; 210, 530 |
| Write p99 before the cut | 23; 39 | 25; 29 |

The first run of each column has these mean numbers of threads that ran, and that waited for a core. Interrupts, which forward the packets, are not included.

| running; waiting | leader's thread | servers | their I/O workers | the client's 6 threads | etcd |
| --- | --- | --- | --- | --- | --- |
| Before the cut | 0.1; 0 | 16.4; 39 | 3.9; 26 | 2.5; 3.4 | 0.3; 0.3 |
| Before the changes, 200 to 300 ms | 1.0; 0.1 | 16.9; 42 | 2.7; 20 | 1.9; 3.6 | 0.6; 0.6 |
| The same, 300 to 400 ms | 0.6; 0.1 | 18.7; 68 | 4.3; 41 | 2.6; 3.5 | 1.3; 1.2 |
| After the changes, 200 to 300 ms | 0.9; 0.1 | 20.9; 93 | 3.5; 51 | 1.8; 4.1 | 1.3; 1.4 |
| The same, 300 to 400 ms | 0.2; 0.1 | 18.3; 57 | 5.5; 41 | 2.8; 3.1 | 0.5; 0.5 |

**The leader** computed for about 0.13 s, or 10 us per volume. In a profile on a busy machine, 32% of that was sending, 22% reports, 12% applying the commits
and building views, 7% reading the clock and 6% commit requests. **A server's** profile is flat: sends have 18%, views 10%, memory allocation 6%, and the
rest is the store and cache misses. Nothing waits for a disk here. **The client** needs only 3 to 4 us per route, but its threads get under half a core each.

**Why the last were last.** Half of the links were idle, and failed only 50 ms after the notice. An idle primary learned of the mass failover from a later
message, and then waited for its server's next periodic poll. Each step of those stragglers waited 30 ms for a batch. Routes waited behind all reports, and
a new leader repeated all 37,500 views and 18,750 routes 10 ms after its takeover, because no mass failover had been counted yet.

### Timeline before

| ms | links failed | servers registered | grants | prepared | commit requests | primaries serving | routes at the client | waiting volumes resumed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 170 | 518 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 180 | 576 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 190 | 619 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 200 | 650 | 83 | 1,466 | 493 | 0 | 0 | 0 | 0 |
| 210 | 673 | 128 | 2,663 | 1,576 | 0 | 0 | 0 | 0 |
| 220 | 1,268 | 155 | 3,441 | 3,020 | 36 | 0 | 0 | 0 |
| 230 | 1,344 | 168 | 4,382 | 3,815 | 760 | 0 | 0 | 0 |
| 240 | 1,344 | 168 | 5,518 | 5,113 | 1,715 | 0 | 0 | 0 |
| 250 | 1,344 | 168 | 6,841 | 6,337 | 2,680 | 36 | 6 | 0 |
| 260 | 1,344 | 168 | 8,591 | 7,936 | 3,496 | 36 | 9 | 1 |
| 270 | 1,344 | 168 | 9,412 | 9,412 | 4,034 | 36 | 21 | 3 |
| 280 | 1,344 | 168 | 9,526 | 9,470 | 5,106 | 1,847 | 21 | 3 |
| 290 | 1,344 | 168 | 10,347 | 10,347 | 6,300 | 1,984 | 26 | 3 |
| 300 | 1,344 | 168 | 10,477 | 10,365 | 9,061 | 3,998 | 246 | 3 |
| 310 | 1,344 | 168 | 10,481 | 10,477 | 9,463 | 5,457 | 1,216 | 3 |
| 320 | 1,344 | 168 | 10,709 | 10,634 | 9,545 | 6,796 | 2,889 | 183 |
| 330 | 1,344 | 168 | 11,206 | 10,898 | 10,374 | 9,544 | 4,048 | 367 |
| 340 | 1,344 | 168 | 11,523 | 11,248 | 10,502 | 10,320 | 5,106 | 504 |
| 350 | 1,344 | 168 | 11,526 | 11,455 | 10,620 | 10,529 | 6,506 | 555 |
| 360 | 1,344 | 168 | 11,695 | 11,550 | 10,774 | 10,619 | 8,622 | 809 |
| 370 | 1,344 | 168 | 11,796 | 11,708 | 11,264 | 10,773 | 9,165 | 1,031 |
| 380 | 1,344 | 168 | 11,850 | 11,835 | 11,470 | 11,263 | 9,440 | 1,417 |
| 390 | 1,344 | 168 | 11,941 | 11,884 | 11,650 | 11,498 | 9,578 | 1,850 |
| 400 | 1,344 | 168 | 11,942 | 11,941 | 11,746 | 11,701 | 10,188 | 2,126 |
| 420 | 1,344 | 168 | 12,220 | 12,182 | 11,884 | 11,852 | 11,381 | 2,503 |
| 440 | 1,344 | 168 | 12,451 | 12,396 | 11,974 | 11,941 | 11,846 | 3,134 |
| 460 | 1,344 | 168 | 12,493 | 12,493 | 12,290 | 12,220 | 12,009 | 3,404 |
| 480 | 1,344 | 168 | 12,493 | 12,493 | 12,493 | 12,407 | 12,322 | 3,417 |
| 520 | 1,344 | 168 | 12,493 | 12,493 | 12,493 | 12,493 | 12,493 | 3,423 |

### Timeline after

| ms | links failed | servers registered | grants | prepared | commit requests | primaries serving | routes at the client | waiting volumes resumed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 170 | 1,296 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 180 | 1,344 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 190 | 1,344 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 200 | 1,344 | 83 | 366 | 0 | 0 | 0 | 0 | 0 |
| 210 | 1,344 | 163 | 2,725 | 1,059 | 228 | 0 | 0 | 0 |
| 220 | 1,344 | 168 | 5,116 | 3,525 | 1,941 | 20 | 0 | 0 |
| 230 | 1,344 | 168 | 7,087 | 5,109 | 3,933 | 551 | 238 | 0 |
| 240 | 1,344 | 168 | 8,591 | 6,812 | 5,700 | 1,922 | 565 | 1 |
| 250 | 1,344 | 168 | 9,459 | 8,412 | 7,319 | 3,717 | 836 | 56 |
| 260 | 1,344 | 168 | 10,637 | 9,478 | 8,570 | 5,801 | 1,665 | 78 |
| 270 | 1,344 | 168 | 12,295 | 10,782 | 9,976 | 8,198 | 3,304 | 149 |
| 280 | 1,344 | 168 | 12,500 | 11,557 | 10,954 | 8,782 | 3,576 | 186 |
| 290 | 1,344 | 168 | 12,500 | 12,285 | 11,975 | 9,079 | 4,790 | 350 |
| 300 | 1,344 | 168 | 12,500 | 12,486 | 12,435 | 10,550 | 6,702 | 465 |
| 310 | 1,344 | 168 | 12,500 | 12,500 | 12,499 | 12,265 | 8,273 | 543 |
| 320 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,466 | 9,257 | 1,116 |
| 330 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 10,535 | 1,535 |
| 340 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 12,092 | 1,753 |
| 350 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 12,500 | 2,235 |
| 360 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 12,500 | 2,651 |
| 370 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 12,500 | 2,652 |
| 380 | 1,344 | 168 | 12,500 | 12,500 | 12,500 | 12,500 | 12,500 | 2,934 |

## Options

Each figure is one run. Runs of one variant differ by as much as the variants do, so the single changes cannot be ranked by their p99.

| change | what it does |
| --- | --- |
| P | A standby that hears neither a zone nor the leader for 75 ms asks for pings |
| M | A silent zone with 4,000 copies is a mass failover at once, and a suspected one postpones the background work |
| B | A batch waits 20 us per disk instead of 30 ms |
| R | 32 routes for one client precede the reports. A slice has 200 volumes instead of 1,000. A silent disk's overdue time needs no clock |
| Q | The report of a buddy with under one write per second counts as idle |
| L | An idle primary waits 200 ms. In the first two runs with it all then report together, and in the others each server at its next poll |

| variant | last commit request | half of the waiting resumed | the drill's median | its p99 |
| --- | --- | --- | --- | --- |
| None | 479; 617 | 387; 747 | 280; 760 | 469; 864 |
| PMB | 315; 317 | 406; 401 | 360; 300 | 498; 518 |
| PMB, without the window of reports per link | 318 | 407 | 310 | 503 |
| PMBL | 441; 422 | 367; 361 | 150; 230 | 511; 477 |
| MBR | 384 | 416 | 370 | 528 |
| MBRQ | 438; 388 | 444; 368 | 440; 350 | 599; 533 |
| MBRL | 631 | 390 | 360 | 645 |
| MBRQL | 645; 654 | 439; 357 | 420; 330 | 654; 587 |
| PMBRQL. The first run lost 63 s of processor time to the host | 630; 608 | 873; 352 | 930; 250 | 1,317; 525 |
| **PMBRQ, which is kept** | 329; 312 | 362; 327 | 210; 90 | 530; 476 |

- **P** makes all links fail within 10 ms, so the reports form one wave. Without it, the last commit request comes 60 to 120 ms later.
- **PMB alone only moved the queue.** An append took up to 51 ms, and 98% of the primaries learned their epoch after 310 ms. The likely cause is that the kernel
  hands a loop iteration only 20 completions, so the log's answer waited behind 168 sockets with a slice of 6 ms between every 20. The loop has since learned to collect 100. With R the longest took 13 to 21 ms.
- **Q** shows no gain by itself, and was not measured without R and P. It is part of the best variant.
- **Wrong guess: that idle primaries should wait (L).** The first wave shrinks to 7,700 volumes, but each later request then costs its own grant, prepare and append. That doubled
  the batches, tripled the appends, and kept the machine saturated until 0.6 s.
- **Wrong guess: that the window of 16 reports per link caused further rounds.**
- **Not tried:** taking over as soon as the zone is silent, and checking zones more often than every 25 ms. Each would gain about 12 ms by shortening a timeout.
- **Not tried:** the standby buddy in each volume's record. It would save the leader's 0.1 s, but not the servers' prepares or the backlog.

## False failovers

No timeout is shorter: a link still needs 150 ms without a byte, a ping that is unanswered for 50 ms, and a silent zone. But a failover that needs no time after the
takeover also catches a pause that would have ended in that time. These are the failovers of an idle volume in 20 simulated pauses of its primary's zone, among 36 servers:

| pause in ms | 100 | 140 | 170 | 200 | 250 |
| --- | --- | --- | --- | --- | --- |
| The leader runs, with and without P | 0 | 3 | 12 | 16 | 20 |
| The leader pauses too, without P | 0 | 0 | 6 | 12 | 20 |
| The same with P | 0 | 0 | 10 | 14 | 20 |

P therefore needs a zone with 4,000 copies, like M, and the last row applies only to those. The measured variant had no such limit, and could miss its moment if the zone's
heartbeats were overdue before the zone was suspected.

At first a server also obeyed a deposed leader's request for pings. `LowBandwidthTest.FailoverAndFailedRejoinFitTheStallBound` then exceeded the stall bound in one of 60 runs,
instead of none. **Wrong guess:** that the standbys' pings did that. How the further pings led to the stall was not traced.

The drills ran on a busy machine. The one with loss has 30 servers, 7,500 volumes, a jitter of 2.4 ms, and 2% loss at every server for 28 s.

| commits | at the start of this release's work | with these changes |
| --- | --- | --- |
| With loss, beyond the 7,500 creations | 0; 2 | 1; 2; 0 |
| `loaded-machines`, with its 60 creations and its real cut | 98 | 101; 101 |

No run had a needless takeover, or a false suspicion after its heal. The longest stall with loss varied from 0.7 to 12 s. It was 3.5 and 4.6 s on the early build, 10.6 and 12 s
with these changes, and after a further rebase 0.7 s with them and 5.5 s without. The machine's load differed between those runs, and the cause was not traced.

## What stands in the way

**The machine's processors.** Before the cut, 65 threads already wait for a core, and the client's threads wait longer than they run. When the routes arrive, the 0.25 s without
service have left about 11,000 requests, or 3 s of processor time at the usual cost, and the servers have just spent an estimated 2 s on the prepares. The new requests continue meanwhile.
In the better run, the leader was done at 0.32 s, and the last waiting volume resumed at 0.38 s, yet later writes still took up to 0.1 s, and set the p99. Every
variant that needed more processor time had a worse p99, whatever its order.

**The leader's one thread** comes next. It starts at 0.19 s and computes for 0.12 s, so the last routes leave at 0.31 s even with idle servers and clients.
