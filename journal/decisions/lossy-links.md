# Storms on links with short queues

## Problem

In a reference run, each server host was limited to 390 Mbit/s, with a drop-tail queue of 50 ms and 0.5% loss. The links
were 65% used normally, and about 100% during the outage. At `4f94549`, unaffected volumes had a p99 of 7.6 s at the cut.
During the replays, the write p50 rose from 14 to 139 ms, about 2,000 pairs failed over needlessly, and the busiest volumes had
a backlog for up to 29.5 s.

A drill with 12 servers, 2,700 thin volumes, 3,200 requests/s, 24 Mbit/s per server, a queue of 45 ms, a burst of 20 KB and
0.5% loss shows both. Its figures below come from one overloaded machine, with data on tmpfs. It is harsher at the cut, because a
single busy volume can saturate a link, and each server has three times the volumes.

## The replays

The bare echo's p99 of 57 ms seemed to clear the network. But on two of five hosts its *median* was 43 to 48 ms: the queue was
full. The deadline's floor falls in proportion to a queue above 20 ms, which here means by half, and a late flow doubles it.

A loss now lowers the floor, and it keeps falling while the queue exceeds 20 ms. Two seeds each, 10 to 30 s after the heal:

| design | write p50, ms | replay, MB/s |
| --- | --- | --- |
| The floor ignores losses | 47-61 | 5.7 |
| Every queue above 20 ms lowers it | 13-15 | 3.9-4.2 |
| **Only after a loss** | 9-19 | 4.3 |

- The second design would let a tenant slow a heal tenfold on a link that loses nothing, or on a disk.
- Halving the floor per loss, and counting the replies behind a retransmission as queued, left 54% of the floor with 1% random loss
  each way. A flow now keeps over 75%, against 92% before.
- At first the whole delay was the signal. A saturated disk then looked like loss, and a rebuild missed its share. Replies now carry
  the time that the target held the frame.

## The cut

Counting bytes per frame type showed clients sending 14 to 17 MB/s for 6 s, while primaries appended 7 to 10. A member that is
preparing refuses writes, and clients repeated them with their data every 5 to 200 ms, on the links that the prepares needed.
Such a retry now has no data.

| | volumes that stalled for over 5 s, per run | worst p99, s |
| --- | --- | --- |
| Retries with data | 365, 510, 524, 742, 769, 885, 1,036 | 10-18 |
| **Without data** | 140, 184, 194, 276, 320, 348, 352, 449, 532, 627, 680, 709, 725 | 7-28 |
| And pings wait behind 24 KiB instead of 768 KiB | 191, 232, 501, 529 | 8-17 |
| And CUBIC instead of BBR | 122, 580, 1,106, 1,415 | 6-36 |

TCP's back-off was a wrong guess, at least in this drill. `TCP_THIN_LINEAR_TIMEOUTS`, a minimum timeout of 50 ms and a maximum of 1 s
gave 582 to 1,442 such volumes in eight runs, against 462 to 1,462 in four without them.

## On the 204 servers

One run each. The second has both changes, but still the whole delay as the signal, and unrelated changes of the same hour.

| | `4f94549` | afterwards |
| --- | --- | --- |
| Longest stall at the cut; after the heal, s | 12.1; 29.5 | 5.4; 2.5 |
| p99 of unaffected volumes at the cut, s | 7.6 | 2.0 |
| Write p50 in the worst 10 s of the replays, ms | 139 | 37 |
| Replacements for silent links after the heal | 1,886 | 4 |
| Degraded volumes 60 s after the heal | 302 | 1,585 |

That heal ended slowly: 491 volumes were left after 80 s, at 19 MB/s on empty queues. Probably jitter kept the floors down. In the
unit test's model, one late reply in five left a flow at 24% of its rate for good. A queue now needs two late replies in a row.
Gentler factors also helped there, but raised the median queue from under 25 to 29 ms.

## Left

- The collapse at the cut is smaller, but remains. Links without spare capacity cannot drain the failover's backlog, and the tails of
  further prepares then add up to 15% to the load.
- A queue below 20 ms lowers the floor only at 8% loss. Rebuilds keep their floor despite losses.
- An incomplete primary's refusals still cause retries with data.
