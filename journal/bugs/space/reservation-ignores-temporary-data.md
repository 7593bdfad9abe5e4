# Reservations were admitted on a temporary buddy's data

## Symptom

The model that tested the core created volumes during an outage. A 296 MiB disk with 170 MiB of temporary data received
255 MiB of reservations. It became full, and their writes hung.

## Cause

The leader subtracted the larger of a disk's reserved and used bytes. Unwritten reservations and unreserved data are disjoint.
The same rule counted a rebuild's own temporary data against that rebuild.

## Fix

Heartbeats carry the bytes of unreserved copies, which count beside the reservations in every admission. For a rebuild, the
part of its reservation that is unwritten or already stored there may overlap them.

Rejected without building: summing the copy reports in the leader. They lag by 4 s, and a new leader has none.

## Test

`test_volume_created_during_an_outage_can_be_written_whole`, `UnreservedDataCountsBesideUnwrittenReservations` and
`RebuildIsNotBlockedByItsOwnTemporaryData`.
