# The simulated operator counted a destroyed server as active

**Found by** a simulator sweep: seed 950087 failed with "an administrative request is never answered".

**Cause.** A clone was placed on a primary that had been destroyed 0.3 s earlier. The controller moves an unstarted volume to active servers on
two hosts, but four of the six servers were draining. The operator ends drains if fewer than two servers are active. It counted the destroyed
server, whose removal had been refused, and so did nothing. It also counted two servers of one host as two. The count dates from 30c80cac,
before 0.3.0.

The product followed its rules. The status named the volume, the dead server and the remedy. The creation's timeout of 60 s had restarted with
a new leader, and was due about 50 ms after the schedule's own deadline.

**Wrong guess.** The trace says `wipe`, so the server seemed to wait for admission with an empty disk. It never started again.

**Fix.** The operator counts the hosts that have an active server which is not destroyed. In that seed, the volume starts 50 ms after the first
activation. Ending every drain unconditionally would be shorter, but would hide a volume that does not start although it could.

**Tests.** `ScheduleTest.DestroyedServerDoesNotCountAsActive` and `ScheduleTest.ActiveServersOfOneHostCountOnce` fail without the fix.
