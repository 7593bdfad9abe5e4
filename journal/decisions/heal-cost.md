# The processor cost of a heal

## Problem

Twelve servers with 3,000 copies each shared 4 cores at 800 requests/s. After a zone's cut had healed, requests stalled for
minutes, and servers asked for partners 40,000 times a second. On the full fleet, a heal took 3.5 requests per commit.

The measurements below are from a faster machine, on whose 4 cores the same case did not collapse. It came close: the servers used
215 to 300% of a core for 50 s after the heal, against 45% without a fault. The data was on tmpfs, and compilers ran on the same
cores at a low priority. Each column is one run, except the first, of which a second run agreed within 15%.

| | before | polls, window and cleaner | also the planned `Leave` |
| --- | --- | --- | --- |
| Build | `-O2` | `-O2` | `-O1` |
| Servers without a fault, % of a core | 45 | 28 | 28 |
| Servers in the first 5 s of the cut | 184 | 87 | 98 |
| Servers during the rejoins | 235 to 259 | 53 to 74 | 62 to 80 |
| Longest stall in the cut; after the heal, s | 1.68; 1.38 | 1.19; 0.39 | 0.93; 0.41 |
| Requests per commit, from the cut on | 1.85 | 1.70 | 1.16 |
| An idle server with 3,000 copies, % of a core | 1.71 | 0.37 | |

## What the profile showed

**Wrong guess.** `ReplicaTable::poll` and the rejoins were the suspects. `Replica::poll` had 1.3% of the samples. Over half were
in the store's checkpoints, on three of the four returned servers, and they began before the first rejoin.

A store with many small copies had a garbage limit of two segments. Each checkpoint discards a manifest that is larger, so each
cleaning pass left enough garbage for the next, and any mutation permitted it. A checkpoint visits every copy. The limit is now at
least twice the manifest. The checkpoints had taken about 70% of a core on each such server.

## Changes

| change | gain by itself |
| --- | --- |
| Only active replicas are polled, and a link's change activates only its own | The idle server's row, and the row without a fault |
| A member that waits for its holder is woken by the echo, instead of polling every 1 to 50 ms | Not measured apart from the first change. Both are in the row of the cut |
| `ReportWindow`: one volume reports for a link | 200 idle volumes on a silent link without a candidate: at most 10 requests/s instead of about 2,000 (computed from the retry delay) |
| A `Leave` says that it is planned | Each rejoin and swap cost 2.2 to 3 requests, because the other member reported the end of the epoch until the commit. Now 1.0 |
| A returning disk gets its missed views with the reply to its registration | 4,900 to 5,600 requests at the heal fell to 3,200 to 3,400. The rest are volumes that were never written, whose old copies have no record any more |
| A refusal names the end of the wait for a second witness | About 3 requests per waiting volume instead of 18 (computed) |
| A client does not complain during its first handshake | An attach over a slow handshake causes 0 requests instead of 3. The fleet's 115,000 refusals during its attaches were not reproduced, so this cause is a guess |
| Returns follow the load | A saturated loop gets 5 of 1,200 queued rejoins per second instead of 44 |

## On a quiet machine

`benchmarks/dense_heal.py` ran on 32 otherwise idle cores of an AMD EPYC, with tmpfs and three clusters at once. The first row of each group is one run, and the others three.

| cluster | version | longest stall, s | write p99 after the heal, ms | requests per commit | heal, s |
| --- | --- | --- | --- | --- | --- |
| 12 servers, 4 cores | Before | 0.67 | 156 | 1.75 | |
| | Busy disks finish their rejoins in 27 s | 0.42 to 0.51 | 11 to 16 | 1.17 to 1.24 | 33 to 34 |
| | In 2 min (chosen) | 0.58 to 0.59 | 15 to 23 | 1.15 to 1.16 | 53 to 56 |
| 12 servers, 2 cores | Before | 6.9 | 5,505 | 3.7 | 74 |
| | 27 s | 1.5 to 4.2 | 78 to 3,015 | 1.16 to 1.23 | 46 to 60 |
| | 2 min | 1.2 to 3.7 | 74 to 229 | 1.17 to 1.21 | 125 to 128 |
| 30 servers, 16 cores, 150,000 volumes | Before | 1.6 | 98 | 1.40 | |
| | 27 s | 0.70 to 0.82 | 5 to 7 | 1.36 to 1.42 | 34 |
| | 2 min | 0.63 to 0.95 | 8 to 9 | 1.35 to 1.37 | 65 to 68 |

The longer time helps only where the processors are nearly saturated. Its runs were on another machine of the same kind and 70 s longer, so their worst window is the worst of more.

## Options that were rejected

- **A periodic poll of all copies as a safety net.** In tests with few volumes it would visit each at every tick, and so hide a
  missing event. Only copies with snapshots get one, because merges change their charge without an event.
- **The leader keeps a refused request and answers it later.** That lowers the count, but not the leader's work per volume.
- **A rejoin every 20 ms whenever the load is light.** With 500 copies returning to one disk, the write p99 rose from under 5 ms to 7 ms.
  The returned disk reports its load only a second later, and all survivors send to it. So that pace is for at most 200 volumes.
- **The loop's own processor time as the only signal.** Twelve loops on 4 cores never exceed a third of a core each. The lateness of the
  tick shows the shared core.

## Left

- A checkpoint, and the report of all copies every minute, still visit every copy.
- An idle server without copies wakes 20 times a second and uses 0.12% of a core. Its 15 heartbeats a second are most of its sends, so
  aligning the other timers cannot reach 0.4 times that.
