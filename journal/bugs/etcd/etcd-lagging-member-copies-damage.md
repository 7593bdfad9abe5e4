# etcd copied its leader's damaged database to a lagging member

## Symptom

It was left open by [etcd-rejoin-copies-damage.md](etcd-rejoin-copies-damage.md). A member was paused until the leader had compacted its log, and
one bit of the leader's database was flipped. After the pause, two of three members had the damaged record.

## Cause

etcd sends its database file as it is, and the receiver replaces its own. The launcher verified the leader only before
a rejoin, and had since replaced itself with etcd.

## Fix

etcd receives the file as `snap/tmp*`, and renames it before Raft learns of it. A seccomp filter suspends etcd's
renames, and a child of the launcher verifies those files first. It deletes one that is damaged or behind the member's
own log, so that the transfer fails and is repeated. If the other members can commit, it also makes the checks of a
rejoin, which move the leadership to an intact member. A joining member gets the same check.

The cost is one more process per member, a kernel with seccomp's user notifications, and one more download per
transfer. A lagging member waits while only a damaged member runs, or while it reaches only one of two that can commit.

## Rejected options

None of these was built.

| option | reason |
| --- | --- |
| A longer Raft log | Any length can be exceeded, and a restart drops the entries before the snapshot |
| Watch the directory with inotify | Races with etcd, which has by then acknowledged the snapshot |
| A TLS proxy on the peer port | Adds a hop to every commit |
| Read the rename's paths from etcd's memory | Needs ptrace permission. Deleting a partial file at an unrelated rename only repeats a transfer |
| Always require a second member's confirmation | After a power loss with one damaged disk and one lagging member, the cluster would never return. [etcd-skipped-entries-spread.md](etcd-skipped-entries-spread.md) covers a valid file with skipped entries |

## Test

`test_lagging_member_never_receives_a_damaged_database` and
`test_lagging_member_waits_while_only_a_damaged_member_runs`, with etcd 3.4. etcd 3.5 was not available. The first
used to restart two members beside the paused one, which now waits, so it appends 7,200 entries instead.

`test_lagging_member_refuses_a_database_that_is_behind_its_own` covers the comparison with the member's own log.
