# A database with skipped entries spread to a lagging member

## Symptom

A model that reviewed [etcd-lagging-member-copies-damage.md](etcd-lagging-member-copies-damage.md) found it. One member's `consistent_index` was too high,
a second lagged, and the third was down. The first led and sent its database, and two members then lacked committed records.

## Cause

Such a database is valid in itself. Only the comparison with another running member revealed it.

## Fix

The member's own write-ahead log, which has checksums, is the missing witness. An append compares the head with one that
was committed before, and replaces it for good. So if an entry at or before `consistent_index` has comparisons that still
hold in the database, the database has skipped it. etcd reads that index only at its start, so the launcher checks it then,
and the disk counts as damaged. A member that has not started can neither vote nor send its file.

Three kinds of append are exempt, because an intact database has not applied them either: one that a later entry has
overwritten, one before a snapshot from the leader, and one that etcd rejected during a `NOSPACE` alarm. Without the last
exemption, every member would refuse its disk after a power loss during that alarm.

The cost is that the launcher parses each transaction of the log, and that `--sole-survivor` refuses such a disk.

The check cannot see an index that was raised only over uncommitted entries without an append. To spread, that member
must start from its disk beside a more recent log, be left running although `status` reports it, and later lead a
lagging member while the third is down.

## Rejected option

The receiver could refuse every file that no second member confirms. It was not built: with intact disks, a member that
lags while a second one fails would then stop the control plane until the second returns.

## Tests

`test_lagging_member_never_receives_a_database_with_skipped_entries` and
`test_append_that_an_alarm_rejected_does_not_count_as_skipped`. The two tests of a running member with skipped entries now
install the damage after the launcher's check.
