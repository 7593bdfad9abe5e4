# The controller's state holds only durable records

## Problem

A zone outage makes 100,000 volumes commit in one second, so many changes are in flight at once. Each
must be checked against the others, and the leader may be deposed at any moment.

## Options

1. Apply each change at once and withhold its messages until it is durable. The checks are simple,
   but a deposed leader must reload the whole state, and every output needs a log index.
2. Apply a record only when it is durable, and mark what is in flight. Chosen. The marks turned out
   small: one log index per volume, and one log index, a generation and two sums per disk. The
   protocol already forbids an epoch or a release during a commit, so the same mark serves every
   change. A deposed leader continues as a standby with the state that it has.

Option 1 was not built, so the two were not measured against each other.

## Consequences

- A restart voids grants by raising the disk's generation, without a scan of its volumes.
- Commits are stored in parallel arrays, with disks named by a dense index. 100,042 commits took 4
  records in `ControllerTest.DISABLED_ZoneOutageAtFullScale`.
- A snapshot is a series of ordinary records, so snapshots, backups and restores share one decoder. It
  is written in slices, and a volume is encoded early if it is about to change.

## Holes found by reasoning

- A registration that was delayed in the network carries a dead process's low store position, and
  would retire a good disk. A new process must therefore register on a connection that was accepted
  after the previous one was recorded.
- A server handles a message's cancellations before its fill orders, so a cancellation in the same
  batch would overtake its order. The batch is now sent first.
- An empty buddy does not help an incomplete survivor, and turns the absent primary into a retained
  copy that can no longer propose. Such a survivor waits unless a retained copy covers part of its gap.

## Restore

See [restore.md](restore.md).

## Profile of a failover

The profile is flat and dominated by cache misses: no function of the controller takes over 6%. The
allocator takes a fifth of `control_test`, probably for the scripted servers, since the controller reuses
its messages. Old and new builds ran side by side at a load average of 50 to 100.

| change | measure | before | after |
| --- | --- | --- | --- |
| Prefetch a batch's volumes, and size the activity table at takeover | `ZoneOutageAtFullScale`, median of 3 | 1.15 s | 1.02 s |
| That, and hash lookups for connections and copy sizes | `failover.toml --charge-controller-time`, controller CPU, 2 runs | 5.5, 5.7 s | 4.0, 4.1 s |
| Both | The longest stall in those runs | 3.0, 3.8 s | 2.1, 2.2 s |
| Both | `ZoneOutageAtFiveTimesFullScale`, 1 run | 9.1 s | 7.5 s |

500,000 failovers therefore still exceed the 5 s bound on one core.
