# Finding the re-copy rate

The floor, the allowance and the test bed have changed since: see [heal-deadline.md](heal-deadline.md).

With default budgets the replay was the storm: on one machine the write p99 went from 2.8 to 1,311 ms. The old
feedback started at the whole lease, looked once a second at the server's own write latency, and stopped at a tenth
of the lease, which was still more than any of the tested links could spare.

## The test bed

Drills on a shared machine were too noisy to tune on, so `buddy simulate-heal` came first: the production servers,
client and load generator on simulated hardware. It calibrates one kind of resource so that the busiest one is 30% or
70% used. Three things had to change before its numbers meant anything.

- At 70%, two zones cannot carry the load, and requests timed out before any re-copy began. The bottleneck is now lifted
  from the cut to the end of the hold-down. Overload during an outage is a separate problem.
- The reference run had other arrivals and sizes, and the p99 of mixed sizes varied by 30% from that alone. The load
  generator now draws them independently of timing.
- With re-copy paused, the p99 is still up to 2.9 times the fault-free one at 70%, because all primaries are in two zones
  until the rebalancer moves them. No rate can fix that, so the matrix reports both references.

Figures below are simulated, seed 1: the worse group's p99 in the worst 10 s, and the heal after the hold-down. The
store and the client changed during this work, so only rows within one table compare.

## A window per flow

From LEDBAT++ come the target relative to a base delay, and the slow start that ends early. From Swift come windows below one
request, with pacing: at full scale 20,000 flows share a zone link, and one frame each would be a long queue. Neither base
delay fits. A flow that starts in the middle of a heal never sees an empty queue, and unsynchronized slowdowns do not drain a
queue that thousands of flows share. A server has something better: minutes of its own write latency, on the same disks and paths.

| step, each on top of the last | zone 30% small | disk 30% small | processor 30% mixed | disk 30% mixed |
| --- | --- | --- | --- | --- |
| The old feedback | 459 ms, 5.4 s | 9.2 ms, 1.0 s | 49 ms, 1.7 s | 55 ms, 1.4 s |
| A window that keeps the p90 of the delays at a target | 4.9 ms, 6.9 s | 7.4 ms, 26 s | 15 ms, over 40 s | 37 ms, over 40 s |
| The median instead | 4.1 ms, 7.2 s | 7.4 ms, 4.6 s | 16 ms, 27 s | 47 ms, 28 s |
| Back-off limited to 4 times the delay; a floor of 4% of the write rate | 4.4 ms, 6.6 s | 6.9 ms, 3.3 s | 16 ms, 16 s | 43 ms, 10 s |

- **The p90 was the wrong guess.** The goal is a p99, so a high quantile seemed right. But checkpoints and large requests make
  a tenth of the delays late whatever the flow does. The window then took a random walk, and spent most of its time near the
  floor, where samples are rare. The median answers the question that the flow can act on: is there a standing queue?
- One late reply made a slow flow wait 270 ms for a queue that had lasted 7 ms. Hence the limit on the back-off.
- A fixed floor of 16 KiB/s left flows to the busiest server starved at 70% use. A share of the write rate scales with the
  hardware, and gives the hot volumes' sources the most. The last row made both changes at once.
- The allowance was first 5% of the p99. On a slow link (6 servers, 400 requests/s) that healed in 61 s, 10% in 24 s and 20% in
  9 s, at 10.8, 9.7 and 11.8 ms. Paused re-copy gave 10.8 ms, and fixed budgets 32 s at 10.2 ms and 16 s at 11.3 ms. It is 10%.
- Frames of half a window capped a flow on a 10 ms path at a fifth of the link, since a frame's own transmission counts as
  delay. Above 32 KiB they now follow the allowance.
- Idle servers have no write latency to learn from. On a noisy real disk their fills sat at the floor for 20 s with nobody to protect.
  Two servers that have both been idle for 1 s now allow 20 ms, with a floor of 256 KiB/s. With 5 s and the usual floor, a fill still crawled for 10 s.

## Feeding the allocator instead

Commit `755e9e8` has no window. Sources report their late replies every 200 ms, and the leader keeps an estimate of each
link's spare rate: times 1.5 until the first congestion, then times 1.06 or 0.85. Its attractions were max-min shares by
backlog, and a view of a whole shared link.

| case | window per flow | allocator |
| --- | --- | --- |
| zone 30% small | 4.1 ms, 8.4 s | 102 ms, 10.8 s |
| zone 30% mixed | 25 ms, 24 s | 26 ms, 21 s |
| rack 30% mixed | 37 ms, 18 s | 39 ms, 27 s |
| server 30% boot storm | 5.1 ms, 8.5 s | 19 ms, 12 s |
| server 70% small | 14 ms, 20 s | 15 ms, 51 s |
| disk 30% small | 6.9 ms, 6.1 s | 11 ms, 25 s |
| disk 30% mixed | 55 ms, 12 s | 98 ms, over 90 s |
| processor 30% mixed | 17 ms, 18 s | 22 ms, 28 s |

It loses for reasons that tuning is unlikely to remove, though only one set of constants was tried. A rate that is 10% too high for 200 ms
is a queue of 20 ms, while a window bounds the queue by construction. It cannot tell which link of a late path is the congested one,
so it slows all of them. And it adds work to the leader when the leader is busiest. The window stays.

## The p99 that stayed high after almost all volumes had healed

On 204 servers, the affected volumes' p99 stayed near 200 ms for 30 s with almost every volume healthy. The simulator shows the
same with the old feedback (`--bottleneck server --use-percent 50 --outage 30 --rate 2000`): in the window that starts with 11 of 267 volumes
left, the p99 is 1,376 ms for affected volumes and 106 ms for the others.

Volumes were the wrong thing to count. The smallest replay goes first, so the last volumes are the hottest: they have most of the
changed bytes, and send most of the affected group's writes. Their replays run between their own primary and buddy, where the few remaining
flows inherit whole server budgets. So the queue sits exactly on the path of the writes that make up the p99. This was not traced on
the 204 servers themselves. With the window, that run's worst p99 is 12 ms for both groups, and it heals in 47 s instead of 18 s.

## Moving back

Admitted volumes move back as fast as their fills finish, which the windows now pace. Volumes with a large replay move
back before admission, and all of a disk's did so at once, in the order of their identifiers. Each disk now takes one per 20 ms, the
largest first. That gain was not measured by itself.

## Ceilings, partners and the scrub

The ceilings no longer have to guess the spare capacity, so they are set by the rebuild of a 41 TB server (fleet simulator, 201 servers, two or
three seeds; the model gives fills 70% of what the foreground leaves).

| server budget | partners | disks | two copies again |
| --- | --- | --- | --- |
| 640 MiB/s | 16 | 1 GiB/s | 130 and 141 min |
| 640 MiB/s | 24 | 1 GiB/s | 114 and 124 min |
| 640 MiB/s | 32 | 1 GiB/s | 87 and 89 min |
| 1 GiB/s | 16 | 1 GiB/s | 130 to 142 min |
| 1 GiB/s | 16 | 2 GiB/s | 69 to 82 min |

With 1 GiB/s disks the budget is not the limit. The likely reason is that the lost server's partners are also each other's new buddies, so the same
disks read and write. 32 partners would meet 2 hours on those disks, but double every server's links and heartbeats for good, and
expose twice as many servers for two thirds of the time, which makes a loss likelier. The default stays 16, with 1 GiB/s per server.

The scrub uses the same window, with the minimum of its own read delays as the base. It always runs, so the foreground's median would
include it, and the target would creep upwards. Its position shares the store's owner record.

## The heal matrix

`python3 benchmarks/heal_matrix.py`, simulated, seed 1. A case names the bottleneck, its use in percent,
and the load. The p99 is the worse group's in the worst 10 s. The heal excludes the hold-down of 5 s. "Paused" has the outage but no
re-copy: it shows the cost of having every primary in two zones. The last column is the fastest fixed budget that meets the p99 goal.

| case | p99 ms: fault-free | paused | default | heal s: default | best fixed budget |
| --- | --- | --- | --- | --- | --- |
| zone-30-small | 1.5 | 1.7 | 4.6 | 8.1 | 15.7 |
| zone-30-mixed | 22.5 | 23.6 | 23.6 | **26.9** | 11.4 |
| zone-30-boot | 1.9 | 2.0 | **5.1** | 9.6 | 17.2 |
| zone-70-small | 5.9 | 16.4 | **29.7** | 54.1 | 36.3 |
| zone-70-mixed | 122.9 | 360.4 | **409.6** | 25.3 | 25.1 |
| rack-30-small | 2.0 | 2.2 | **5.1** | 8.9 | 22.8 |
| rack-30-mixed | 32.8 | 36.9 | 38.9 | **18.2** | 9.5 |
| rack-30-boot | 2.4 | 2.7 | **5.4** | 8.8 | 22.7 |
| rack-70-small | 9.2 | 13.3 | **17.4** | 62.7 | none |
| rack-70-mixed | 188.4 | 221.2 | 229.4 | 15.2 | 17.5 |
| server-30-small | 2.6 | 2.7 | **5.4** | 7.0 | 32.6 |
| server-30-mixed | 57.3 | 63.5 | 65.5 | 9.3 | 9.0 |
| server-30-boot | 2.9 | 3.3 | **5.6** | 7.7 | 34.6 |
| server-70-small | 10.8 | 12.3 | 13.8 | 22.2 | 24.5 |
| server-70-mixed | 360.4 | 507.9 | 442.4 | 15.3 | 11.5 |
| disk-30-small | 3.7 | 4.1 | **7.7** | 7.1 | 29.5 |
| disk-30-mixed | 86.0 | 43.0 | **106.5** | 13.7 | 44.3 |
| disk-30-boot | 3.6 | 3.7 | **6.7** | 7.0 | 25.1 |
| disk-70-small | 53.2 | 47.1 | **90.1** | 10.1 | none |
| disk-70-mixed | 557.1 | 688.1 | 655.4 | **12.9** | 4.8 |
| processor-30-small | 1.5 | 1.5 | 3.1 | 2.1 | 1.7 |
| processor-30-mixed | 15.4 | 16.4 | **19.5** | **21.0** | 5.3 |
| processor-30-boot | 1.7 | 1.9 | 3.8 | 2.1 | 1.3 |
| processor-70-small | 8.7 | 10.2 | **15.4** | 11.6 | 10.7 |
| processor-70-mixed | 90.1 | 77.8 | **98.3** | 22.7 | none |

The runs had 0 false suspicions. Of 25 cases, 5 keep the p99 under 5 ms or within 1.2 times the fault-free run, and 10 within 1.2 times
the higher of that and the paused run. 21 heal within 1.5 times the best fixed budget, hold-down included. Misses of the last two goals are bold.
These runs had an allowance a quarter higher than today's.
### With today's allowance, failure detection and client

The search for fixed budgets was not repeated. The rows for 70% were discarded: after a 3 s outage, two thirds of the volumes now heal before the
bottleneck returns. The script now uses 8 s, and has not been run with that. Why the fault-free p99 of `processor-30-mixed` rose fivefold was not traced.
The disk cases may miss because re-copy brings the store's background work forward, whose bursts a median does not see.

| case | p99 ms: fault-free | paused | default | heal s |
| --- | --- | --- | --- | --- |
| zone-30-small | 1.5 | 1.7 | 4.0 | 8.8 |
| zone-30-mixed | 12.8 | 14.8 | 17.4 | 11.7 |
| zone-30-boot | 1.9 | 2.2 | 4.6 | 11.7 |
| rack-30-small | 2.0 | 2.2 | 4.4 | 8.9 |
| rack-30-mixed | 21.5 | 24.6 | 26.6 | 10.7 |
| rack-30-boot | 2.3 | 2.7 | 4.9 | 11.1 |
| server-30-small | 2.6 | 2.7 | 4.6 | 7.2 |
| server-30-mixed | 38.9 | 43.0 | 49.2 | 8.0 |
| server-30-boot | 2.9 | 3.5 | 5.4 | 8.9 |
| disk-30-small | 4.9 | 4.9 | 7.9 | 5.7 |
| disk-30-mixed | 27.6 | 34.8 | 47.1 | 9.6 |
| disk-30-boot | 5.4 | 5.4 | 6.9 | 6.6 |
| processor-30-small | 1.4 | 1.5 | 2.7 | 1.9 |
| processor-30-mixed | 77.8 | 65.5 | 188.4 | 20.3 |
| processor-30-boot | 1.8 | 2.0 | 3.3 | 2.4 |

## Real drills

No quiet machine was available, so these confirm the counts and the order of magnitude, one run each.

| drill, on 32 vCPUs with a load average of 55 to 85 | p99 without the fault | after the heal | heal | false suspicions |
| --- | --- | --- | --- | --- |
| The default-budget drill that had 1,311 ms, first run | 10 ms | 17 ms | 12.7 s | 0 |
| The same, on a busier machine | 33 ms | 98 ms | 15.6 s | 0 |
| `heal/zone-link-30` | 16 ms | 20 ms | 14.8 s | 0 |
| `heal/disk-30`, against the time before the cut | 29 ms | 25 ms | 12.8 s | 0 |
| `heal/boot-storm`, likewise | 33 ms | 22 ms | 11.5 s | 0 |

`heal/quick` has no queue overflow, and 120 with feedback disabled. With a queue of 100 ms neither run had any, so that check could not fail.

A batch of all drills, 8 at a time on 4 vCPUs each, lost a third of its processor time to the hypervisor. Even its reference runs had p99s of seconds,
and five drills broke the stall bound, with no false suspicion in any that finished. The low-budget drills still missed their heal goals there: the zone
drills and `second-zone` by up to 1.2 s, `server-kill` by 0.3 s, `controller-kill` by 4.7 s and `random-racks` by 6.3 s. The first are the known
margins (87% of a budget is payload, and the return takes 0.6 s to notice), and `controller-kill` waits 3.2 s for the old leases. `random-racks` used 57% of its
budget, probably because the window yielded to the starved processors. The 30% and 70% of the disk and processor drills are estimates, not measured.
