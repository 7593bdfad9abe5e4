# A client that is slow towards every server

## The problem

In the [full fleet](outage-runs-0.4.0.md#the-full-fleet), a client host with 12,000 connections lost 60% of its processor time. It opened 600,000 connections in
three minutes, and its volumes stalled for up to 429 s.

That host's separate echo connection shows the cause. Its median round trip went from 3 ms to 0.8 s, 5 s and finally 25 s, while the host received a steady 35,000
to 50,000 segments/s. So all its packets waited in one long queue. The client judged each link alone, with timeouts of at most 1 to 2 s:

- Every link with a late round trip was pinged continuously, idle ones too. 12,000 pings in the queue are by themselves enough to keep every round trip late.
- Every waiting volume sent a complaint or a backlog report five times a second.
- A handshake takes two round trips, and was abandoned after 2 s. After 10 s the old connection was closed too, so the host ended with none.

## Reproduction

`buddy drill slow-client` has 90 servers, 900 volumes and 924 connections with real processes on one machine, on tmpfs. The client needs 2,100 packets/s, gets 700
for 15 s, and then 3,000. The simulator had missed the loop because its test had a delay, but no queue.

| build | connections opened | commits | partner requests | median stall | longest stall |
| --- | --- | --- | --- | --- | --- |
| `22416cad` | 9,391 to 9,977 | 621 to 671 | 5,580 to 5,845 | 16 to 17 s | 52 to 55 s |
| `a60b1567` | 300 to 422 | 0 | 3 to 18 | 7.7 to 8.2 s | 20 to 22 s |

Those are three alternating runs of each on a busy machine. The connections include up to 12 per second of the drill's own status queries. The shared delay
by itself, in one run, had no commit, 6 requests and a longest stall of 21 s.

## Options

| option | outcome |
| --- | --- |
| A limit on concurrent handshakes at all times | Rejected without a run. The attempts to a lost zone would hold every slot |
| The lowest or the median round trip of a window | Rejected without a run. A window lags behind a growing queue, and a median counts a slow zone as the client's own delay |
| Suppressing complaints only | Rejected without a run. It leaves the pings and the reconnects |
| The round trip of the latest answered message, confirmed by a second server, as a floor under each link's timeouts | Taken. It needs no window, and falls with the first timely answer |

The floor alone left 6 and 8 needless commits in `StormTest.SlowClientCausesNoReconfigurationAndNoReconnectLoop`, whose delay begins at once. There the links time
out before the first late answer arrives, and recover in any order. So a complaint about a silence also waits for four late round trips of the buddy. That leaves none.

## What is left

- The longest stall is 5 to 7 s above the 15 s of overload. The queue needs about 3 s to drain; the rest was not traced.
- A delay that begins at once is reported until two late answers have arrived and the last timely one is 1 s old. The read-back of `zone-with-busy-client`, which
  starts 900 volumes together, still causes about 2,000 partner requests and 4 commits, against 3,100 and 136.
- Only reconnects are limited. Each link's first connection, and one immediate attempt after a reset, are not.
- Each thread of a process measures its own shared delay, and has its own connections.
