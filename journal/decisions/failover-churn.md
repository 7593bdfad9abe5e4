# Failover churn under overload

## Problem

At 2,000 servers, a zone outage cost 1.9 commits per affected volume. Afterwards 199 volumes waited for their replay. In
that build a rejoin took one of the volume's ten tokens, and an empty bucket gave exactly their status text.

## Reproduction

36 simulated servers on 12 machines, 240 volumes, 600 writes/s, and a zone cut of 60 s. Each machine's delay follows a
log-normal process with a correlation time of 3 s. Ranges cover three seeds, and each row includes those above it. The
last column counts commits in 10 s without a cut, while every disk is limited to 30 operations/s.

| change | network delay, median 10 ms | disk latency, median 40 ms | machines stall for up to 1.5 s | disk backlog |
| --- | --- | --- | --- | --- |
| None | 1.86-2.06 | 3.22-5.94 | 1.31-1.70 | 701-842 |
| One doubling hold-down instead of tokens | 1.98-2.20 | 3.22-5.94 | 1.31-1.67 | 701-842 |
| The member's veto moves into `choose_configuration` | 1.99-2.17 | 2.89-5.54 | 1.31-1.67 | 671-858 |
| An overload postpones changes of serving pairs | 1.01 | 1.01-1.64 | 1.30-1.64 | 469-514 |
| A slow pair does not swap roles for a complaint | 1.01 | 1.01-1.71 | 1.30-1.64 | 457-551 |
| A disk that finishes operations is not hung | 1.01 | 1.01-1.73 | 1.28-1.66 | 202-302 |
| An incomplete pair does not swap roles for a complaint | 1.01 | 1.01-1.28 | 1.28-1.63 | 202-302 |
| No postponement if the replacement's disk has not been late | 1.00-1.02 | 1.17-1.57 | 1.32-1.76 | 262-388 |

The last row also includes unrelated changes of the same day.

With single connections blocked for 0.1-1.2 s at random, waiting 2 s for an unconfirmed silence during an overload
gave 1.19 instead of 1.41-1.63. Letting a prepare outlast one retransmission changed nothing there (1.16-1.22). It was
kept because 204 real servers on saturated, lossy links logged 5,214 abandoned prepares, most at the cut. On those
machines the postponement lowered the replacements for a degraded link from 2,234 to 77.

## Options

| option | outcome |
| --- | --- |
| A fleet-wide token bucket | Not built: it spends its whole rate in every overload, and leaves a slow rack slowly |
| Count slow racks instead of servers | Not built: a topology need not name racks |
| Hold a whole disk down after one volume's failover | Not built: one false suspicion would delay all its replays |
| Double a volume's hold-down up to 5 min | A flapping link that had recovered kept the volume degraded for over 65 s. It doubles three times |
| Every prepare outlasts a retransmission | An unreachable candidate raised a stall from under 0.45 s to 0.89 s. It applies only in an overload |
| Postpone for slow disks without regard to the replacement | Three disks at 2 operations/s beside six idle ones delayed writes for 19 s, and now for 1.6 s |
| Postpone for as long as the oldest request progresses | With round trips of 300 ms, and 900 ms to one server, writes queued for 14 to 24 s. A request that has waited 2 s now ends the postponement: 3.6 to 4.0 s, one seed. The first table was not measured again |

## Remaining

- On those 204 servers, with each host limited to 390 Mbit/s and 0.5% loss, the outage still cost 1.41 commits per
  affected volume, against 1.47 before the two rules on silence. Silent links caused 1,670 replacements, all within 20 s of
  the cut. After the heal the p50 was 139 ms during the replays, and one request took 29.5 s.
- A machine that stalls for over 0.7 s silences both witnesses. Waiting longer would delay real failovers.
- If every latency is near its limit and one server's links carry only 15 kB/s, a stall can
  [still exceed the bound](request-backlog.md).

## Final runs on separate machines

With each host capped at 390 Mbit/s and 0.5% loss, one run per step gave 1.89, 1.47 and 1.41 commits per affected volume.
The changes in [lossy-links.md](lossy-links.md) then gave 1.09, and later commits 1.12 and 1.06. The longest stall of those
three runs was 5.4, 13.4 and 10.0 s. Half the processors did not reproduce the churn, nor did 1% loss: both gave 1.003.

Three reference runs in a row had a p99 of 156 to 590 ms after the heal, against 28 and 78 ms for an older build, which
looked like a regression. In each, one host had lost 45 to 69% of its processor time to the hypervisor in those seconds,
once starting before the heal. A comparison on quiet hosts is still missing, as is a new one of the fault-free p99 with
0.1.0, which was 1.2 times as high before these changes.
