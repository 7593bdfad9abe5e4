# Packets that serve no request

## Problem

On the reference run's machines every packet costs a tunnel's CPU. The fault-free p99 had risen with the packet
count, and each host received a quarter more segments in the 10 s after a heal, although the returned zone served
nothing.

## Census

A capture on a drill's router classified each TCP segment by its frames. The drill had 24 servers, 1,800 volumes
and 30 client loops, which gives each link the reference run's rate. It ran on tmpfs, on one busy 32-core machine.
Each figure is the mean of 11 s of one run, without a fault. The totals include about 900 segments/s of etcd.

| segments/s before the changes | 5,830 requests/s | 1,480 requests/s |
| --- | --- | --- |
| Requests, appends and their replies | 20,180 | 5,160 |
| Pings and echoes between servers, of which reads need 2,900 and 740 | 4,020 | 2,390 |
| Clients' pings and echoes | 1,580 | 1,510 |
| Watermarks alone | 830 | 490 |
| Bare TCP acknowledgements on those connections | 7,510 | 4,890 |
| Controllers, with acknowledgements | 1,140 | 1,150 |

## What each change gained

Each row adds to the one above.

| segments per request | full rate | a quarter |
| --- | --- | --- |
| Before | 6.22 | 11.22 |
| A timely reply replaces a periodic ping | 5.93 | 10.51 |
| A watermark waits for the link's next frame | 5.68 | 9.91 |
| An idle link has one exchange for both sides, every 500 ms | 5.55 | 9.02 |

An idle link fell from 21.7 to 10.7 segments/s.

## The jump after a heal

The first drill cut a follower's zone, and showed no extra packets. A burst of the load fell into its hold-down,
which led to the wrong guess that the reference run's jump was a burst too. The jump needs the *leader's* zone to
be cut, and more servers than partners. That leader grants epochs for another second, so the servers of its zone try
candidates all over the fleet, and end in a proposal that is never committed. A failed candidate holds its link, and
failures did not expire during a proposal. So those links redialled throughout the outage, connected at the heal,
and were pinged until they had been unused for 10 s.

| 102 servers, 1,850 requests/s: segments/s | before | all four changes |
| --- | --- | --- |
| No fault | 45,500 | 34,900 |
| Connection attempts during the cut | 2,660 | 1,290 |
| Hold-down | 60,100 | 32,200 |
| Pings in the hold-down, relative to no fault | 2.0x | 1.16x |

With only the first three changes, the hold-down had 42,700 segments/s, and 52,900 in its first second.

## What the longer idle interval costs

The stall of one write in the simulator, as the mean and the maximum in ms over 12 to 20 phases of the timers:

| fault, and when the write follows | 200 ms | 500 ms alone | with the leader's report of overdue heartbeats |
| --- | --- | --- | --- |
| Primary isolated, at once | 171, 225 | 173, 226 | 171, 221 |
| Primary isolated, after 300 ms | 8, 58 | 77, 157 | 8, 60 |
| Buddy isolated, after 300 ms | 14, 54 | 115, 155 | 60, 153 |
| Primary cut from its buddy and the controllers, at once | 269, 360 | 472, 676 | 294, 433 |
| Only the pair's link cut, at once | 680, 718 | 679, 725 | 676, 721 |
| Only the pair's link cut, after 600 ms | 213, 301 | 402, 613 | 370, 610 |
| No write: until an isolated primary is replaced | 266, 356 | 469, 672 | 291, 430 |
| No write: until an isolated buddy is replaced | 777, 851 | 969, 1,207 | 837, 957 |

## Not done

[idle-connections.md](idle-connections.md) later removed the obstacles to the first two options.

| option | reason |
| --- | --- |
| Clients ping idle primaries every 30 s | Only those pings find a cut between a client and its primary. A quiet guest's write 3 s after such a cut takes 4 ms, and one that finds the cut itself takes 840 ms. |
| Clients rarely ping servers that are only buddies | Few of the reference run's paths are of that kind, and a new primary relies on those pings to know that the holder lives. |
| An `AppendReply` confirms a read | It is not urgent, and it follows a disk write, so reads would wait longer. |
| Every reply counts as a sample | A request waits behind megabytes of its own client's data, which would raise the timeouts and degrade a healthy path. |
