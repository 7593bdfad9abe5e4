# A deadline for the heal

The floor and the frame size have changed since: see [calm-heal.md](calm-heal.md).

## Problem

The re-copy window of [recopy-feedback.md](recopy-feedback.md) could be starved, and it was not calm either.

| observation | cause |
| --- | --- |
| Three real servers behind 1 Gbit/s rebuilt a volume at 14 KiB/s beside one reader, while `status` predicted 0.2 s | The floor was 4% of the write rate, and the estimate used the lease |
| On 204 servers, the first 10 s had twice the usual p99, and the heal took over 60 s | 750 rejoins per second, smallest first. The busiest volumes then ran at their floor |
| On 2,040 servers, 199 replays had not started after 130 s | Probably the token bucket. In the simulator a volume's eleventh rejoin waited for a token. The fleet's logs were not available |
| Primaries needed over 500 s to return | 100 swaps per second, after the last replay |

Unless stated, figures are single runs of `buddy simulate-heal` with seed 1: the worse group's p99 in the worst 10 s, and
the time from the end of the cut. The disk cases vary by 20% or more between builds that should not differ.

## The floor

The leader knows the remaining bytes, so it puts a floor in each lease.

- **Remaining bytes over remaining time is not enough.** It grows without bound on hardware that is too slow, and falls to
  nothing if the estimate was too low. So it stays between one and two times the even rate.
- **A deadline does not save a small rebuild.** 41 TB need hours, and 192 MiB in 6 hours is 9 KiB/s. The goal is a busy volume's
  share, and the leader measures exactly that. The real rebuild now ends after 5 to 7 s.
- Following the busiest volume one to one gave the rebuild 46% of a link. The factor is now 1.25.
- **Wrong guess: that the window limits a flow.** Behind a saturated disk the rebuild still got 0.8%, because a fill reads one
  small chunk at a time. A rebuild's chunk now holds the floor times the read's delay.
- With the disk scheduler's share of one volume, a rebuild beside 40 readers got 1.0 to 1.3 times their mean. With two shares it gets 1.8 to 2.2.
- **A mistake:** the floor seemed to make the baseline's learning from starved fills unnecessary. But a server without writes
  has no baseline, and on a jittery path its drains and clones stayed at the floor. Such a flow now takes the mean of its first 16 delays.

## The p99

The processor case has 50% use, a 40 s outage and 1 to 1.5 ms per link. Its fault-free p99 is 8.2 ms, and the zone case's 1.5 ms.

| change, each on top of the last | zone 30% small | processor 50% |
| --- | --- | --- |
| Version 0.2.0 | 4.0 ms, 13 s | 11.8 ms, 19 s; primaries 54 s |
| Floors, a relative allowance, a rejoin per 200 ms, immediate swaps | 2.8 ms, 14 s | 15.9 ms, 25 s |
| Frames that fill the allowed delay at 16 MiB/s | no change by design | 12.3 ms, 20 s; primaries 21 s |
| The target shrinks while the source's p99 is high | 2.4 ms, 18 s | 11.8 ms, 33 s |
| For comparison: the floor alone | | 11.8 ms, 39 s |

At the floor all flows end together, and 405 of 600 volumes healed in the last 9 s. So fills under 1 MiB now overtake the
large one of their flow. That was not measured by itself. The busiest volumes rejoin first, but need not finish first.

Counting primaries would have moved those of all the busiest volumes to the returned zone. The record has no former primary,
but its oldest copy is the first one, so the role returns there.

With that state (`c886b73`) and a rejoin per 400 ms, 204 real servers healed in 35 s, but their p99 was 1.45 times the usual one. The replay
ran at up to 470 MB/s where 170 would do. Faster bytes cannot end a heal whose rejoins are paced, so a flow now seeks only the rate
that ends with the last rejoin.

| | without that limit | with it |
| --- | --- | --- |
| Disk 30% small | 7.2 ms, 19 s | 6.9 ms, 23 s |
| Disk 30% mixed | 66 ms, 18 s | 43 ms, 21 s |
| Processor 30%, with the machines' jitter | 30.7 ms, 33 s | 28.7 ms, 34 s |

On the 204 servers, `628cd36` then healed in 35 s, with a p99 of 41 ms for unaffected and 45 ms for affected volumes, against 35 ms.
Its bytes still peaked at 400 MB/s. One suspect is that a temporary buddy counts overwritten blocks twice, which inflates the estimates.
A packet count also showed one connection per small fill, so connections now outlast their fills. That gain was not measured.

Three tunings of the p99 loop ran the whole matrix on three seeds, before that limit. The second was kept.

| step per second; largest decrease in steps; lowest scale | runs at 30% that meet the p99 goal | their median heal | machine cases that meet it |
| --- | --- | --- | --- |
| 0.05; 3; 0.5 | 28 of 45 | 23 s | 1 of 3 |
| 0.03; 5; 0.4 | 28 of 45 | 27 s | 3 of 3 |
| 0.02; 7; 0.4, and a lower threshold | 28 of 43 | 34 s | 3 of 3 |

Two of those 232 runs, both `processor-70-mixed` with seed 3, had a p99 of 2.6 and 10 s. In the second, the servers answered within 41 ms, so the
requests waited outside them, probably in the client. It then had an interim fixed window. [bulk-window-starves-busy-volume.md](../bugs/recovery/bulk-window-starves-busy-volume.md) has the causes in later builds.

The final matrix, in `docs/results.md`, is from `628cd36`, which also has a new client window. Its cases at 70% with mixed sizes have a p99 of
seconds. Two of them were repeated with a hold-down of 100 s and were no better, so re-copy is not the cause.

## Who owns the disk

| design | disk 30% small | disk 30% mixed | zone 30% small |
| --- | --- | --- | --- |
| Fills bypass `DiskScheduler` | 6.7 ms | 41 ms | |
| They are a class in it, and the window sees every delay | 6.9 ms | 70 ms | |
| The window sees only the network, and the scheduler limits the class and advises its chunk size | 9.2 ms | 131 ms | 2.3 ms |

The third is the commit "Try a re-copy window that sees only the network". A work-conserving scheduler keeps the disk busy with
fills, which probably brings the store's checkpoints forward, and those are not scheduled. The second design stays. It gains no latency, but it
gives rebuilds their share of a saturated disk, and the scrub no longer needs a window of its own.

## What the pacing costs

At first an idle cluster was paced too: three simulated servers with 200 volumes healed in 32 s. Pacing protects nothing there, so
idle disks now take a turn every 5 ms, and that heal takes 7 s, of which 5 s are the hold-down. One request per second still restores the pacing.

In the fleet simulator, 2,000 servers healed a 60 s outage in 37 s,
where the budget implies 7.5 s. They replayed 1.17 times the bytes that changed during the cut, of which the hold-down explains about half.
The 50,000 swaps ended within 40 s.

## What a review found

- **Rejoins without tokens flapped.** The leader does not see a fault of the link between two members, so no hold-down applies.
  With that link down for 2.8 s in every 8 s, all 60 failures stalled the volume. With one token per such rejoin, 18 do.
  A repeated directive takes no further token, so a long failure cannot empty the bucket.
- **The scrub made a single volume's disk contended,** and the resulting drains cost that volume 4% of a simulated disk.
