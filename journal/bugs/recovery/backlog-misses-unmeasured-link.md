# A pair with a backlog never found a timely server beyond its partners

**Found by** the model that fixed the store, when one more disk operation shifted the simulator's random streams.

**Symptom.** Every link between servers took 450 ms or more, except one of the primary. Requests queued behind each other until they timed out
after 7.9 s, in 28 and 35 of 100 seeds of the two tests' scenarios. The tests ran only seed 1. This was not tried on real processes.

**Cause.** In those seeds the timely server was no partner of the primary, so no link to it existed. A congested member's unmeasured links count as
slow, and only a stalled pair with silent links caused probes. Placement could also prefer an unmeasured disk to a timely one.

**Fix.** A congested member of a slow pair chooses among its measured links. If none is timely and a client has a backlog, the leader requests probes,
and the next report after 200 ms. The longest request then took 4.1 s in 400 runs with 7 servers, and 4.6 s in 10 runs with 260.

**Cost.** The probes also find links that are timely only because they are idle. These are the mean and the maximum of 100 seeds of `StormTest`.

| | load above capacity: needless reconfigurations | zone outage: longest request, s | its seeds over 5 s |
| --- | --- | --- | --- |
| Before | 3.1, 40 | 2.1, 18.2 | 6 |
| After | 4.9, 68 | 2.1, 20.2 | 6 |
| Rejected: a report every 200 ms while the backlog lasts | 6.0, 70 | 2.2, 23.5 | 6 |

**Tests.** `StallBoundTest.*WithABacklogUsesItsOnlyTimelyLink` run 12 seeds, and one cluster of 260 servers. All three fail without the fix.
