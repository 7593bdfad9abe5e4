# Fills took reserved space

## Symptom

The model that tested the core found two cases.

- After a temporary buddy's loss, the urgent fill made one server after another full. Writes to an unrelated volume
  on those servers got no reply until the absent server returned.
- Snapshots grew while a server was absent. The replays then filled it, and it lost all its memberships.

## Cause

Only clients' writes were limited by the spare space. The urgent fill has no reservation, and stopped only at a full
disk, which was then replaced. A replay has a reservation, but an absent disk cannot stop that from growing beyond its
capacity.

## Fix

A member without a reservation refuses a fill's data when it has no spare space. The planner then moves the volume to a
disk with space for all of it, or waits. It remembers the failure, so that the fill does not take the spare space of
each next buddy too. A new leader forgets that, which costs the spare space of one more disk.

A volume whose snapshots hold blocks does not return to a disk whose reservations have reached its capacity. It gets a
full copy elsewhere, or waits. Data with a single copy is exempt, so such a replay can still fill a disk.

The check in the planner alone failed the test: it learns of the shortage from a heartbeat, too late to stop the fill. A
check of the fill's size in advance was not built. Without the lost copy's report, the estimate counts one block per log entry.

A stopped fill's blocks stay until its copy is released. If that copy holds later writes, this waits for the absent server.

## Test

`test_fill_after_a_lost_temporary_buddy_fills_no_disk`, `test_replay_of_grown_snapshots_fills_no_disk` and
`PlannerTest.UrgentFillUsesTheSpareSpaceOfOnlyOneDisk`.

The model that tested this change showed that the rule for grown snapshots also excluded volumes with nothing to replay, so a 3 s
restart left them degraded. A replay within an equal share of the unused space now proceeds
(`test_volumes_with_snapshots_rejoin_a_mostly_empty_server`).
