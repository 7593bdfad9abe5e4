# A rolling restart of the controllers restarted the wait for a dead server

**Found by** the model that tested the core. With `server_wait_seconds=20` and a rolling restart every 16 s, no full copy had
started 65 s after the loss of a member.

**Cause.** The start of an absence was only in each controller's memory.

**Fix.** The leader logs the length of each absence in steps of 5 s, and a new leader continues from it. That is one small entry per
5 s and awaited disk, and none during a mass outage.

Rejected without building:

- A wall-clock start time would count a power loss of the cluster, and would depend on the controllers' clocks.
- Recording the time of a mass outage. If the controllers outlast the servers in a shutdown, every server would be expired at the
  next start, and the first ones up would copy the volumes of all the others.

**Limit.** A restart of the controllers during a mass outage therefore still restarts that wait. A leader that starts before the
servers reconnect sees such an outage too.

**Tests.** `AbsenceWaitTest.*`.
