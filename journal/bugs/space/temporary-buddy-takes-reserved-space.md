# Temporary buddies took reserved space

## Symptom

The model that tested the store overwrote all volumes while one of three servers was down. The other two filled up,
guests got `ENOSPC`, and the cluster did not heal.

## Cause

Placement checked the floor only when it chose an empty buddy, and a server knew no reservations.

## Fix

Views name the copies without a reservation, and each server computes its spare space. Without any, writes to such a
buddy wait, and it is replaced by a server that has some. Letting all writes succeed is impossible: in that case two
servers cannot hold two copies of everything.

The first version counted unwritten reservations as taken. The model that tested the core showed that one absent server
then stalled writes on disks that were 12% used (`test_outage_stalls_no_write_while_the_disks_are_mostly_empty`). That was
worse than the bug, so the second version applied only to a disk that was 95% used. That left unwritten reservations
unprotected, and it ignored a temporary buddy that had become the primary.

The third version protects the whole reservation of each healthy volume. Only the degraded volumes share their unwritten
reservations, which add up to about what their temporary buddies need. A degraded volume's reserved copy keeps growing,
because stopping it would again stall writes on empty disks. That can still fill a disk, and writes then wait instead of
failing (`test_write_waits_on_a_disk_that_degraded_volumes_have_filled`).

`test_outage_leaves_unwritten_reservations` required two stores of 83 MiB to hold 96 MiB each. It now lets the degraded
volumes finish after the server's return.

That model also found that only a client's write caused the replacement, so a rollback waited
(`test_rollback_leaves_a_buddy_without_spare_space`).

## Test

`test_outage_leaves_reserved_space`, `test_outage_leaves_unwritten_reservations` and
`test_outage_of_unwritten_volumes_leaves_reserved_space`.
