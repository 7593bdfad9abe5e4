# The heal of a full cell

## Problem

In `scenarios/full-cell.toml`, a zone of 84 servers returns after 20 s, and 12,500 volumes replay 1 GiB. That tripled the guests' write p99, took 37 s, and replayed
1.17 times the changed bytes. The goals are 1.2 times or 1 ms more, 20 s, and 1.1.

`benchmarks/heal_timeline.py` prints the timelines below. Unless stated, they are from a quiet 32-core virtual machine with tmpfs, on which all programs share the
cores. The cut starts at 14 s.

## Where the time went

This is one run of `684e08dd`. Times are from the heal. The counts are per second, and *control* is the controllers and etcd. That machine was slower than the one of the figures above.

| s | rejoins | swaps | MiB | log appends | servers, cores | control | p99 ms, affected | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the cut | 0 | 0 | 0 | 4 | 22.5 | 0.7 | 49 | 47 |
| In the cut | 0 | 0 | 0 | 4 | 21.5 | 0.5 | 37 | 37 |
| 0 | 0 | 0 | 0 | 4 | 20.8 | 1.0 | 39 | 39 |
| 1 | 0 | 0 | 0 | 4 | 20.8 | 0.7 | 35 | 35 |
| 2 | 0 | 0 | 0 | 4 | 21.2 | 0.7 | 39 | 39 |
| 3 | 0 | 0 | 0 | 4 | 20.8 | 0.7 | 31 | 33 |
| 4 | 0 | 0 | 0 | 13 | 20.7 | 0.7 | 28 | 27 |
| 5 | 353 | 29 | 13 | 117 | 22.2 | 1.9 | 49 | 45 |
| 6 | 466 | 52 | 48 | 143 | 23.8 | 2.1 | 86 | 82 |
| 7 | 367 | 36 | 65 | 124 | 24.0 | 2.0 | 86 | 86 |
| 8 | 477 | 43 | 72 | 139 | 24.2 | 2.0 | 82 | 82 |
| 9 | 360 | 77 | 70 | 130 | 24.0 | 2.1 | 86 | 82 |
| 10 | 472 | 114 | 67 | 135 | 24.2 | 2.2 | 123 | 131 |
| 11 | 360 | 145 | 69 | 129 | 23.8 | 2.1 | 90 | 86 |
| 12 | 460 | 179 | 67 | 121 | 24.4 | 2.1 | 147 | 147 |
| 13 | 377 | 215 | 65 | 136 | 23.6 | 2.2 | 164 | 147 |
| 14 | 464 | 225 | 62 | 126 | 24.1 | 2.2 | 127 | 123 |
| 15 | 370 | 261 | 59 | 112 | 24.6 | 2.2 | 90 | 90 |
| 16 | 474 | 258 | 57 | 124 | 23.8 | 2.1 | 139 | 156 |
| 17 | 361 | 294 | 52 | 118 | 23.5 | 2.1 | 106 | 106 |
| 18 | 476 | 290 | 45 | 121 | 23.8 | 2.2 | 111 | 115 |
| 19 | 360 | 308 | 40 | 116 | 23.3 | 2.2 | 86 | 86 |
| 20 | 468 | 287 | 36 | 134 | 22.9 | 2.2 | 115 | 111 |
| 21 | 363 | 288 | 31 | 140 | 22.9 | 2.2 | 82 | 86 |
| 22 | 479 | 263 | 26 | 138 | 22.6 | 2.2 | 78 | 78 |
| 23 | 361 | 264 | 21 | 145 | 22.2 | 2.3 | 78 | 78 |
| 24 | 470 | 241 | 17 | 152 | 21.9 | 2.3 | 66 | 63 |
| 25 | 365 | 228 | 15 | 167 | 21.7 | 2.3 | 59 | 61 |
| 26 | 473 | 233 | 12 | 181 | 21.4 | 2.4 | 59 | 57 |
| 27 | 363 | 221 | 10 | 169 | 21.5 | 2.3 | 90 | 90 |
| 28 | 475 | 228 | 8 | 177 | 21.3 | 2.4 | 74 | 70 |
| 29 | 359 | 232 | 7 | 160 | 21.4 | 2.3 | 57 | 55 |
| 30 | 475 | 221 | 6 | 171 | 21.5 | 2.3 | 74 | 70 |
| 31 | 355 | 207 | 4 | 172 | 21.2 | 2.3 | 53 | 53 |
| 32 | 480 | 208 | 3 | 161 | 21.8 | 2.3 | 53 | 53 |
| 33 | 355 | 239 | 2 | 157 | 21.2 | 2.3 | 57 | 55 |
| 34 | 387 | 173 | 1 | 153 | 21.3 | 2.1 | 63 | 61 |
| 35 | 84 | 57 | 1 | 110 | 21.1 | 1.9 | 55 | 55 |
| 36 | 23 | 14 | 1 | 78 | 21.0 | 1.6 | 57 | 59 |
| 37 | 13 | 8 | 0 | 49 | 21.6 | 1.0 | 106 | 139 |
| 38 | 3 | 7 | 0 | 22 | 21.7 | 0.9 | 59 | 59 |
| 39 | 0 | 5 | 1 | 24 | 20.5 | 0.9 | 63 | 59 |

| phase | half; 90%; all, s | why the last were last |
| --- | --- | --- |
| Hold-down | 5 | |
| Rejoins | 20.2; 32.2; 38.5 | Each surviving disk had one turn per 400 ms, and about 74 volumes |
| Two copies | 22.2; 33.1; 45.1 | A replay was admitted at once, and ended about a second after its rejoin. The last few took 6 s more, for a reason that was not examined |
| Return of the primaries | 22.0; 32.7; 45.4 | It follows the replay |

The limit is the hold-down and a fraction of a second, since 1 GiB is 0.3% of the zone's budget. The volumes waited for their turn nearly all the time, and no disk or link was busy.

### Which phase raises the p99

Each row is one run, with settings that switch phases off. The cores are those of the busiest seconds, beyond the last seconds of the hold-down.

| what runs | servers, cores | control | worst p99 over that before the cut |
| --- | --- | --- | --- |
| Nothing: a hold-down of 60 s | 0 | 0 | 1.06 |
| Rejoins: a budget of 0 | 0.4 | 1.1 | 1.44 |
| And the replay: no rebalancing | 3.3 | 1.6 | 2.10 |
| And the return of the primaries, two runs | 3.2; 2.8 | 1.5; 1.6 | 2.42; 2.09 |

The other volumes' p99 rose as much as that of the affected ones. So the cause is the processors' queue, and not the pauses of the volumes. **Wrong guess: that the 19,000 reconfigurations
are the cost.** The replay was, at 190 µs per block, because nearly every frame had one block. The log appends were next, at about 10 ms of processor time each.

## Changes

The figures of single changes are counts from a third of the cell (84 servers, 4,170 affected volumes, 250 MiB) on a machine that was busy with other work.

### Frames

[The former rule](replay-frame-size.md) divided a frame's size by its whole round trip, and so could prove only a very short path fast. A flow now subtracts the shortest round trip of a smaller
frame, starting with `FillOpen`, which has no data. That works on a path of any length. The frames of the cell take 0.1 ms longer with 64 KiB than without data, but the round trips range from 0.1 to over 2 ms.

| rule | frames for about 65,000 blocks |
| --- | --- |
| Up to 32 KiB within 0.1 ms, and two slow frames overrule the smaller ones | 39,100 |
| Up to 64 KiB within 0.2 ms, and the count that overrules grows with the square root of the smaller frames' count | 11,800 |
| And a chunk that was read before the frames grew is read again (chosen) | 10,400 |
| The same within 0.1 ms | 17,500 |

The transfer times of this table were shares of the flow's allowed delay, which was mostly at its minimum of 0.25 ms.

- **A mistake:** in the first rule, two delayed frames kept a flow at one block for good, because no larger frame followed. The profile showed only diffuse kernel time, and a count of the sizes revealed it.
- **The reference can be slow too.** The first `FillOpen` waited for the handshake, and one behind a queue still makes a slow link look fast. With unlimited growth, the p99 on simulated links rose by 5 to 14%. A growth of at most
  three times per step, and an overruling from two frames instead of four, left 0 to 2%.
- A limit of 80% of the allowed delay failed the tests of many flows on one link, and of a capacity that falls tenfold. So it is a fixed 0.2 ms.
- A replay behind a delay that had risen to 220 to 320 ms took 940 s with long frames. A flow now returns to short ones while all recent delays are 10 ms above its lowest.
- On a busy host most replies are late whatever the flow does, and a short flow has few replies to grow by. So a source may keep one frame in flight for 5% of the time, below its ceilings. Its gain was not measured by itself.

### Batches

Up to 16 volumes of one pair now rejoin, and swap, in one turn. With over 200 returning volumes a turn takes at most 1 s, which shortens the rejoins from 30 s to 9 s. That alone sets the time to two copies, and the ratio
of the replayed bytes, since a replay grows until its rejoin.

- Replays under 1 MiB come from the primary. A batch then is one flow, with one connection, lease and logged ceiling, instead of one for each temporary buddy. The primary also omits what guests have overwritten since the rejoin.
  The simulated link cases had the same p99 with either source.
- A target holds the results of a source's small fills until that has no open one, so that the swaps form batches too.
- The disks' first turns are spread over a second. They would otherwise stay simultaneous.
- Turns of 8 volumes per 400 ms healed in 16 s as well, but put most of the work into 4 s.
- **Failed:** a rule that no disk finishes in under 10 s. The planner had seen only a part of each backlog at the first turn, so the next came seconds later: 20 s, and a ratio of 1.09 to 1.10.

### Rounds

Each step was logged at once, so the log always had an append in flight. While many replays remain, the planner now ticks every 100 ms, and takes the fills' results only then. In the busiest seconds, that lowered the appends
from 90 to 120 per second to about 40, and to 50 since an optional grant waits for an append of its own. Small changes of a source's lease are sent a quarter as often, which was not measured by itself.

**Rejected:** a minimum interval between appends would lengthen every pause of a volume, and a deferred record would keep its volume from failing over meanwhile.

### Simulated heals

A cell is the geometric mean of the worse group's p99 over three seeds, and the mean time to heal. The long cases had an outage of 90 s. The later build also has other changes of the client.

| case | before | after |
| --- | --- | --- |
| Zone links: 30% mixed; 20% long; 50% long | 21.8 ms, 22 s; 4.2 ms, 74 s; 24.5 ms, 96 s | 21.1 ms, 26 s; 4.3 ms, 74 s; 24.8 ms, 97 s |
| Server links | 40.2 ms, 19 s; 5.4 ms, 68 s; 33.0 ms, 94 s | 45.0 ms, 18 s; 5.7 ms, 67 s; 33.4 ms, 97 s |
| Disks | 37.5 ms, 34 s; 13.6 ms, 133 s; 129 ms, two seeds over 200 s | 36.7 ms, 37 s; 15.2 ms, 54 s; 117 ms, 133 s |
| Processors | 15.4 ms, 35 s; 2.8 ms, 71 s; 11.7 ms, 86 s | 14.7 ms, 30 s; 3.0 ms, 37 s; 11.7 ms, 85 s |

So three cases pay 9 to 12% of their p99, two of them for a heal that is twice as fast.

## The result

These are three alternating runs of `841d1470`, and of that commit with these changes reverted. The hypervisor withheld 1.4 to 3.2 cores on average, so the p99 before the cut ranged from 22 to 61 ms. Both builds had
`fcef13b4`, which transfers small requests for tmpfs in the event loop. No promise was broken.

| figure | reverted | with the changes | goal |
| --- | --- | --- | --- |
| Write p99 of the affected volumes in the worst 10 s, ms | 180; 70; 229 | 78; 70; 47 | |
| Over that before the cut | 2.9; 2.0; 10.7 | 2.0; 2.3; 1.21 | 1.2: **missed** |
| Two copies, s | 44.6; 36.0; 36.8 | 20.6; 20.2; 17.3 | 20: met in one run |
| Replayed over changed bytes | 1.18; 1.17; 1.17 | 1.00; 1.01; 1.04 | 1.1: met |
| Processor time of the heal beyond the cut's use, from the second runs' timelines, s | About 130 | About 50 | |

The second run with the changes:

| s | rejoins | swaps | MiB | log appends | servers, cores | control | p99 ms, affected | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the cut | 0 | 0 | 0 | 4 | 17.4 | 0.6 | 30 | 32 |
| In the cut | 0 | 0 | 0 | 4 | 17.4 | 0.6 | 27 | 26 |
| 0 | 0 | 0 | 0 | 4 | 17.1 | 1.0 | 47 | 47 |
| 1 | 0 | 0 | 0 | 4 | 18.1 | 0.8 | 31 | 31 |
| 2 | 0 | 0 | 0 | 4 | 17.5 | 0.8 | 33 | 31 |
| 3 | 0 | 0 | 0 | 4 | 17.9 | 0.8 | 33 | 31 |
| 4 | 0 | 0 | 0 | 4 | 18.2 | 0.6 | 26 | 25 |
| 5 | 896 | 36 | 0 | 58 | 18.6 | 1.5 | 35 | 33 |
| 6 | 1379 | 78 | 24 | 55 | 18.8 | 1.5 | 47 | 47 |
| 7 | 1604 | 253 | 72 | 57 | 20.1 | 1.6 | 70 | 70 |
| 8 | 1545 | 411 | 92 | 54 | 20.3 | 1.6 | 98 | 98 |
| 9 | 1486 | 406 | 99 | 55 | 19.9 | 1.6 | 61 | 59 |
| 10 | 1025 | 417 | 94 | 50 | 20.3 | 1.6 | 59 | 57 |
| 11 | 1433 | 517 | 94 | 65 | 20.1 | 1.6 | 82 | 82 |
| 12 | 1114 | 472 | 89 | 56 | 19.8 | 1.5 | 59 | 55 |
| 13 | 1222 | 510 | 85 | 61 | 20.8 | 1.7 | 98 | 98 |
| 14 | 689 | 565 | 82 | 54 | 20.6 | 1.6 | 66 | 64 |
| 15 | 108 | 595 | 68 | 49 | 19.6 | 1.4 | 55 | 53 |
| 16 | 3 | 557 | 48 | 48 | 19.1 | 1.4 | 55 | 55 |
| 17 | 0 | 509 | 26 | 47 | 19.4 | 1.3 | 47 | 47 |
| 18 | 0 | 411 | 13 | 48 | 19.6 | 1.4 | 49 | 45 |
| 19 | 0 | 262 | 4 | 45 | 18.0 | 1.3 | 61 | 51 |
| 20 | 0 | 149 | 1 | 42 | 17.1 | 1.1 | 37 | 39 |

| phase | half; 90%; all, s, to within a second | why the last were last |
| --- | --- | --- |
| Rejoins | 10; 14; 16 | A disk has 8 partners in the zone, and so at least 8 turns. Saturated ones take 1.5 s each |
| Two copies | 13; 17; 20 | The replay stayed below 100 MiB/s, and fell up to 4 s behind the rejoins. The feedback holds it back while the guests' latency is up |
| Return of the primaries | 14; 19; 24 | The swaps take turns like the rejoins |

## What stands in the way

**The heal costs 40% of its former processor time, but in a third of the time.** For 10 s it takes 2.5 more cores in the servers and 1 in the control plane, on a machine that the guests and the hypervisor keep
three quarters busy. The rejoins alone had shown that 1.5 further cores raise the p99 by 44%. So 1.2 times allows about 0.7 cores, or 10 s of processor time within the 20 s, and the heal needs three to five times that, depending on how much three zones cost more than two. On
this machine the two goals exclude each other, until a request or the heal is much cheaper. The next steps, none of which is in the product:

- **Frames stay short on a saturated host.** The shortest of a few round trips then varies by more than 0.2 ms. In an overloaded third of the cell, with a median round trip of 1.4 ms, a frame had 3.6 blocks on average,
  against 6.3 with 0.26 ms, and an estimated 11 at best. A tolerance of 80% of the allowed delay gave 6.5, but in a calmer run. The kernel's own round trips would not have that noise.
- The ends of several small fills could share a frame.
- A former temporary buddy gets a `Leave`, a view and a release for each volume, and syncs the last two. Those could wait for other messages to that server.
- A round has five appends, since its commits arrive over tens of milliseconds.
