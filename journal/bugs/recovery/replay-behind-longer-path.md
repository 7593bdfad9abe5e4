# A replay falls to 16 KiB/s when its path becomes longer

**Found by** the model that listed the project's known bugs.

**Symptom.** After the delay to its target rose by 250 ms, a replay of 8 MiB took many times its deadline of 45 s.

**Cause.** `BackgroundWindow` took the lowest delay ever for the path's. Any later rise of over 200 ms was a queue for good, and behind such a
queue no floor applies, so that re-copy cannot cause failovers.

**Fix.** A delay that stays within 10 ms for 16 replies at the minimum rate becomes the path's. The flow gives that up as soon as a reply is
40 ms slower than its allowed delay, and starts again from its minimum. So it never mistakes its own queue for the path.

An expiring minimum was not built, because under an overload it includes the queue ([client-window.md](../../decisions/client-window.md)).

**Left.** Behind a varying queue of over 200 ms, a flow still keeps only 16 KiB/s. That link has no capacity to spare.

**Tests.** `QueuedReplayTest.ReplayBehindALongQueueMeetsItsDeadline`, `BackgroundWindowTest.FloorAboveTheCapacityKeepsTheQueueOfALongerPathBounded`.
