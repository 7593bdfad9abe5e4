# Waiting, replay or a full copy

## Problem

A volume that loses a member can stall until it returns, copy itself to a new server, or take an empty
buddy and replay later. The choice decides the stall, the traffic and how long a second failure can
make the volume unavailable.

## Measurements

All figures come from the fleet simulator (`docs/fleet-simulator.md`), one seed, with
`buddy simulate-fleet scenarios/fleet/comparison.toml --outage D --run-time T --set recovery_policy=P`.
That is 3% of the fleet: 60 servers, 4,500 volumes, of which a zone outage affects 2,997. The fault-free
p99 is 2.4 ms. The runs last 3, 6, 14, 55 and 90 minutes.

| outage | policy | longest stall | worst p99 after the heal | bytes copied in the run | time to two complete copies |
| --- | --- | --- | --- | --- | --- |
| 10 s | wait | 10 s | 2.4 ms | 0 | 1 s |
| | replay | 0.69 s | 2.6 ms | 0.47 GB | 8 s |
| | budgeted full copy | 0.70 s | 4.4 ms | 88 GB | 16 days (estimate) |
| | unbudgeted full copy | 21 s | 19 s | 1,475 GB | not in the run |
| 2 min | wait | 120 s | 2.4 ms | 0 | 1 s |
| | replay | 0.69 s | 3.0 ms | 4.0 GB | 19 s |
| | budgeted full copy | 0.70 s | 4.4 ms | 194 GB | 16 days (estimate) |
| 10 min | replay | 0.69 s | 3.1 ms | 18.8 GB | 68 s |
| | budgeted full copy | 0.70 s | 4.4 ms | 477 GB | 16 days (estimate) |
| | unbudgeted full copy | 16 s | 15 s | 12,540 GB | not in the run |
| 45 min | replay | 0.69 s | 3.1 ms | 81 GB | 274 s |
| | budgeted full copy | 0.70 s | 4.4 ms | 1,928 GB | 16 days (estimate) |
| permanent | replay | 0.69 s | 4.4 ms | 1,043 GB | 1 h + 16 days (estimate) |
| | budgeted full copy | 0.70 s | 4.4 ms | 3,166 GB | 16 days (estimate) |

The estimates are the controller's own: the backlog of the busiest link over its budget. The waiting
policy was not run beyond 2 minutes, because its stall is the outage and its refused requests make the
simulation slow.

- **Space.** The replay of a 10-minute outage used 0.001% of the free space. A full copy of the zone
  needs a third of the stored data again: 61% of the other zones' free space at 55% full, and more than
  they may reserve above 60%.
- **Exposure.** With replay a volume lacks a second complete, reachable copy for the outage plus about
  3% (516 volume-hours for 10 minutes, against 500 for the outage alone). With full copies it does so for
  days.
- **The storm.** Without a budget, fills saturated the disks and the zone links. Heartbeats queued behind
  them, links were falsely suspected 17,751 times, and the 2,997 affected volumes became 197,363
  reconfigurations, against 7,627 with replay. By the end 4,377 of the 4,500 volumes were degraded. Latency
  feedback, which was on, did not help: its floor is 10% of the lease, and the lease has no limit.

Repeated at `991300f`, after batched admission, probing feedback and early returns, the ranking is the same:

| policy | outage | longest stall | worst p99 | bytes copied | time to two complete copies |
| --- | --- | --- | --- | --- | --- |
| wait | 10 s, 2 min | 10 s, 120 s | 2.4 ms | 0 | 1 s |
| replay | 10 s, 2, 10, 45 min | 0.71 s | 2.6 to 3.1 ms | 0.51, 4.4, 20.5, 84 GB | 8, 21, 74, 285 s |
| budgeted full copy | the same | 0.71 s | 4.4 ms | 88, 194, 477, 1,928 GB | 16 days (estimate) |
| unbudgeted full copy | 10 s, 10 min | 14 s, 19 s | 9.6 s, 9.9 s | 1,671, 11,282 GB | not in the run |
| replay | permanent | 0.71 s | 4.4 ms | 1,043 GB | 1 h + 16 days (estimate) |

## The default waits

Starting full copies early buys almost nothing in a mass outage. After an hour they would have finished
0.26% of the work, and all of it is discarded if the zone returns, while p99 is 4.4 ms instead of 2.4 ms
for that hour. So the outage wait could be longer than an hour at little cost. It stays at an hour
because a lost rack also counts as a mass outage, and its copies should take about a day, not 16.

One server takes about 9 hours ([recovery-budgets.md](recovery-budgets.md)), so 15 minutes adds under 3% to its
exposure, and covers a reboot or an upgrade. Neither wait is a cliff: a server that returns just after it
still gets the replay, because the cheaper path wins.

## What the tests exposed

- **Choosing the target by bytes alone was rejected on paper.** If most of a small volume is overwritten
  during an outage, completing the temporary buddy is cheaper than the replay, but it is a full copy and it
  loses the original placement. A temporary buddy now competes only once a full copy has been admitted.
- **A drain turned a short outage into a full copy.** While the returned buddy was held down, the drain's
  pre-copy target was the only copy with reserved space, so it was made the buddy. A non-member without the
  volume's oldest data is no longer chosen while a copy is awaited.
- **Each outage doubled the hold-down twice.** A heal delivers the old connection's last heartbeats and then
  its close, which counted as a second loss. After three short outages, most of the zone had still not moved
  back a minute later. A return shorter than one heartbeat interval now counts for nothing.
- **Rebalancing paused itself.** It waits 30 s after any replay, and each of its own moves ends with one. New
  servers were at half of their share after three minutes.
- **A fill has one range.** The target keys its progress by the ordered ranges, and a flapping buddy gains a
  range each time, so ordering the whole gap would have restarted a full copy after every flap.
- **The first storm was too fast.** A new flow ran at full speed until the model's next one-second update, so
  a link carried 27 times its budget, which is more than its disk can do. The figures above are from after
  the fix.
- **A partitioned controller counted its own isolation as a loss of every other server.** In the `second-zone`
  drill it led later, and held the second zone down for 10 s instead of 5: the heal took 24 s against a goal of
  19 s. A standby now discounts the losses during which it hears under half of the disks, and the
  drill then healed in 16.5 s. Clearing the history at
  each takeover was rejected, because a flapping zone that holds the leader would then never be damped.
