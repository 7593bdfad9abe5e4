# When a standby takes over

## Problem

The stall goal needs a takeover within about 0.5 s, but a leader that is merely slow is silent for as
long. A false takeover is safe, and costly: every server registers again, and the new leader, busy
with that, is the next to be deposed.

## What was tried

The simulated log has a latency of 200 to 700 ms for 120 s (`SlowLogCausesFewTakeovers`).

| rule | result |
| --- | --- |
| 450 ms, doubled for the third and fourth attempt within 20 s | Term 12 in the simulation. With 2,000 real servers on one saturated machine, 13 leader changes while 150,000 volumes were created, and 14 after a heal. |
| Also three times the longest silence that the leader ended by itself | At most term 5 in the simulation |
| Also doubling, up to 14.4 s, for each takeover by a recently deposed process | Ends the churn when every new leader stalls for 4 s (`TakeoversEndWhenEveryNewLeaderStallsAtFirst`) |

The first rule failed because its window expired just when it had worked, and its cap of 1.8 s was
below a starved leader's first silence. Raising the cap for all takeovers would have made a few real
crashes in a row exceed the stall bound. The third rule counts only evidence that a deposed leader was
alive. The last two rules have not been measured on the saturated machine.

The same run moved thousands of unstarted volumes, because a primary that was briefly silent or slow
counted as dead. It must now be absent for 3 s.
