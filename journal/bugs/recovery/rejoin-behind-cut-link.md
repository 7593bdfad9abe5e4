# The planner repeated a rejoin over a cut link without end

**Found by** the model that tested the core. It cut the link between two members and drained the replaced one. Nothing was copied
in 100 s. Without the drain, the volume kept one complete copy for as long as the cut lasted.

**Cause.** The leader heard the replaced disk, so that disk was stable and never expired. Only failed fills counted against a
target, and failed directives did not. A rebuild's or a drain's target that the survivor could not reach had the same effect.

**Fix.** `JoinFailures` excludes a disk for one volume after four failed directives. A disk whose replay would save a full copy first
gets the usual wait. The original drain finishes in about 35 s. Three rules keep an exclusion from causing harm:

- The excluded pairing is still attempted beside the full copy, so a healed link leads to a replay.
- Without another target, the oldest exclusion is ignored, so the targets take turns.
- A partition between zones that the leader does not see would start full copies after `server_wait_seconds`, so widespread failures
  get `outage_wait_seconds`.

Rejected without building: reusing `failed_targets`. Progress clears that list, so the first bytes of the full copy would have
restored the rejoin and cancelled the copy.

**Limits.** The failures are in the leader's memory, so a new leader restarts the wait. If the full copy has started, it only pauses
for four attempts.

**Tests.** In `PlannerTest`: `CopyThatCannotRejoinIsReplacedAfterTheServerWait`, `DrainedCopyThatCannotRejoinIsNotAwaited`,
`PartitionThatTheLeaderDoesNotSeeGetsTheOutageWait`, `RejoinIsAttemptedDuringTheFullCopyThatReplacesIt`,
`NewLeaderResumesTheFullCopyThatReplacesARejoin`, `RebuildAlternatesBetweenTargetsThatCannotJoin` and `DrainReplacesATargetThatCannotJoin`.
