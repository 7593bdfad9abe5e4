# A heal that stays out of the guests' latency

## Problem

On the full fleet, the replay ran as fast as all guests together, and the write p99 tripled. The floor of [heal-deadline.md](heal-deadline.md) ended a replay
within two thirds of the outage, whatever that cost. The heal matrix did not show it: its outages of 8 and 15 s gave a floor of a third of that, and it compared
with a fault-free run, which two zones miss without any re-copy.

The goals are now a p99 within 1.2 times, or 1 ms, of the outage continued without re-copy (of the fault-free run up to 25% use), and two copies for 99% of the volumes within 10 minutes.

All figures are single runs of `buddy simulate-heal` with seed 1, unless stated. A cell is the worse group's p99 in the worst 10 s over its goal, and the time to heal.
The histogram's step is 4%, and disk cases vary by 30% or more. *Long* cases have 6 servers, 120 volumes and 600 requests/s. For tuning, their outage was 120 s
and the schedule 108 s, which gives the floor of ten minutes and nine. Ten minutes did not fit in memory until simulated disks kept only the labels of the load generator's sectors.

## The floor

| change, each on top of the last | zone links 50%, long | server links 50%, long |
| --- | --- | --- |
| Two thirds of the outage (outage of 600 s) | 1.32, 393 s | 1.55, 400 s |
| Nine minutes, the outage as the baseline, and the new source (600 s) | 1.46, 415 s | 1.44, 477 s |
| The primary as the source again (120 s from here on) | 1.82 | |
| No minimum frame size | 1.36 | |
| A floor only behind the schedule | 1.08, 88 s | 1.08, 83 s |
| The former temporary buddy as the source | 0.80, 81 s | 0.98, 65 s |

- **Wrong guess: that a later deadline is enough.** After a short outage it is: server links at 70% went from 1.83 to 0.71. After ten minutes it gained nothing. Without any floor,
  and with small frames, the window moved 1.55 MB/s at a p99 of 19 ms, while a floor of 1.35 MB/s gave 41 ms. The window pauses during the foreground's bursts, and a floor does not.
  So the mean rate was not the problem, and the floor now only makes up a lag.
- **The minimum frame size assumed 16 MiB/s.** On a link of 3 MB/s, its frames of 32 KiB took 11 ms each. They raised the p99, and made every reply late. It was added to save
  processor time, and on busy processors its removal costs 0.83 to 0.89.
- **A mistake:** the even rate came from a flow's peak backlog. A rejoin is queued on the primary's flow and its replay on the temporary buddy's, so both kept those bytes, and the floor doubled.
  It now comes from the sent and remaining bytes.
- A second schedule of 30 minutes for the largest 1% of the replays was not built. The window keeps ahead of nine minutes in most cases.

## Keeping the speed

With the low floor and the fault-free baseline, the feedback took the outage's own queue for its fault, and crawled. The baseline now includes the outage.

| 6 servers, outage of 40 s | fault-free baseline | with the outage |
| --- | --- | --- |
| Disks 30% | 0.94, 50 s | 0.90, 10 s |
| Processors 70% | 0.56, over 50 s | 0.59, 12 s |
| Zone links 70%: replayed in 50 s | 16 MB | 36 MB |

That exposed a second fault. With mixed sizes on disks at 30%, a tenth of the p99 is twice the median, and the source, now a temporary buddy, does not see the tail that it causes at the target.

| the median may rise by | disks 30%, mixed: seeds 1; 2 | disks 50%, long |
| --- | --- | --- |
| 10% of the p99 | 3.19; 1.23 | 1.23 |
| And at most half of the median | 1.11; 1.44 | 0.98 |
| And at most a quarter (chosen) | 0.97; 1.20 | 1.03 |

**Real hosts are not stationary.** An end-to-end test on a shared machine then replayed at 16 KiB/s for two minutes. Within one run there, the median write latency changed threefold without any
re-copy, and the old floor had hidden that every reply was late. Learning the baseline during slow fills would let the flows raise each other's baselines. Instead a source may always keep a twentieth of a block in flight. That scales
with the hardware, which a fixed rate does not. The same run ended the use of the median p99 as the reference for the tail. In the simulator it was calmer than the 80th percentile with a margin of 15%
(0.98 and 1.15 on zone links at 20%), but with the jitter of real machines it healed in 99 s instead of 29 s.

**Left.** At 20% use, the p99 still exceeds its goal after an outage of ten minutes, although those heals need only a third of their time. Groups of 200 samples and no margin on the p99 gave 0.98 and 1.00 on zone and rack
links, instead of 1.09. But the case with jitter then healed in 71 s instead of 27 s, and that variant was not run on real hosts. A target could also report its own tail, which the disk cases need.

## Rules that were switched off

| without | zone links 20%, long | 50%, long | 30%, mixed | verdict |
| --- | --- | --- | --- | --- |
| Nothing | 0.98, 88 s | 0.90, 101 s | 0.78, 24 s | |
| Larger steps after a streak of timely replies | 1.03, 93 s | 0.90, 102 s | 0.83, 23 s | Deleted |
| The limit on the back-off after one late reply | 1.03, 91 s | 0.94, 105 s | 0.76, 24 s | Deleted |
| Two steps for a very late reply | 1.03, 96 s | 1.01, 102 s | 0.81, 20 s | Kept |
| The additive increase | 1.03, 98 s | 0.87, 109 s | 0.78, 23 s | Kept: a jittery path without a baseline starves |
| Small fills first | 1.09, 92 s | 0.83, 101 s | 0.83, 25 s | Kept: it halves the degraded volume-seconds |
| Floors lent by queued flows | 0.98, 88 s | 0.90, 101 s | 0.78, 24 s | Kept: these cases queue no flow |
| The loop on the source's p99 | 1.18, 35 s | 0.87, 83 s | 0.78, 19 s | Kept |

The rate that suffices until the last rejoin also stays (disks 30%, mixed: 1.11 with it and 2.17 without), and so does the low start after an outage (disks 30%: 0.92 and 1.21).

## The source of a replay

Choosing the source with the lower load from the heartbeats gave the same p99 as always taking the former temporary buddy, in three cases at 70%. It left 20 to 90% more volumes degraded after 30 s, so it was dropped.

## Temporary buddies

| p99 of the continued outage, 12 servers at 70%, ms | by count | by load |
| --- | --- | --- |
| Server links, seeds 1; 2 | 164; 164 | 115; 74 |
| Rack links | 90 | 47 |

With 2 of 24 servers lost and zone links at 70%, buddies in the same zone gave 13.3 ms with both of two seeds, and buddies in the third zone 15.4 and 16.4 ms.

**Keeping the zone of a single server was wrong.** If it is then removed, all full copies enter one zone, and `FleetSimulationTest.FullCopiesUseTheBudgetAcrossLeaderChanges` no longer ended in time. Its load matters little, so the rule needs two silent
servers. A rack that never returns still pays that price.

The leader's work per volume is unchanged: one hash lookup per candidate. It reads all disks' loads once per outage.

## The hold-down

A default of 1 s that triples or quadruples was considered. The first lets a flapping link cause more failovers than before, and the second holds a zone down for 256 s after five losses. So only a first loss of under 5 s is
shorter. The 5 s had also given the growth of snapshots time to be reported: with 1 s, their replays filled the returning disk. Volumes with snapshots therefore wait as before.

One of 12 servers, with 150 copies, was cut off for 1 s. Its volumes had two copies after 8.6 s instead of 12.5 s, and 780 degraded volume-seconds instead of 1,408. The pace of the rejoins set the rest.

## The matrix on a fresh seed

With seed 71 at `d95ee833`, 28 of 35 cases meet every goal, as with seed 11 before the admission by processor time and the frames of 32 KiB. The misses differ, and since the seed changed too,
none of the differences can be assigned to a change. `docs/results.md` has the table, and a rerun of each miss with a lower `zone_bytes_per_second`: 1,400,000 for links, 600,000 for disks at 50%, and otherwise 131,072.

| p99 over its goal | seed 11 | seed 71 |
| --- | --- | --- |
| Zone links; server links at 20% | 1.12; 1.19 | 1.17; 1.18 |
| Disks at 20%; 50% | 1.28; 1.30 | 0.92; 1.20 |
| Disks, mixed, at 30%; 70% | 1.37; 1.13 | 0.83; 4.03 |
| Rack links with a doubled load | 1.15 | 0.72 |
| Processors at 20%; 50%; 70% mixed | 0.93; 0.92; 0.80 | 1.73; 1.22; 1.03 |

- On links at 20%, a rate exists that meets both goals, so the feedback is at fault and not the hardware. It allows a tenth over the outage's p99, which is itself above the fault-free one.
- On processors, the miss is one burst in the replay's first minute, and it disappears with a slow replay. So the rejoins are not its cause.
- On disks, the heals after ten minutes now take 549 and 575 s instead of 146 and 185 s. They run at the floor, so the time goal has little margin there.
- **The matrix is unfair to disks at 70% with mixed sizes.** Its references end after 60 s, and the p99 of that load grows with time even without a fault. Against a continued outage of the heal's length, the ratio is 1.05 and not 4.03. The reference was left as it is, since it only errs towards a miss.

The drills of `scenarios/heal/` last ran with the floor of two thirds of the outage, once each on 8 cores with ext4. Their heals took 14 to 29 s, and the longest stall 1.5 s. `mixed` had one false suspicion.
The p99 over the fault-free one, at 30% and 70% use, was 3.0 and 39 on zone links, 1.8 and 13 on rack links, 1.4 and 2.6 on server links, 1.6 and 0.4 on disks, and 2.9 and 5.6 on processors. It was 1.9 in `mixed`, 1.5 in `boot-storm` and 0.3 in `quick`.
