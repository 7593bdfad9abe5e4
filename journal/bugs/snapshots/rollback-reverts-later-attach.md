# A rollback reverted the write of a guest that attached after its start

## Symptom

The model that checked the record of requests cut the primary's link to the controllers and started a rollback. A
guest then attached, read the old content and wrote. The rollback later reverted that write.

## Cause

Only a primary that had received the request kept clients out, and the request named no state of the volume.

## Fix

A rollback needs a [reservation](../attachments/deletion-races-open.md), so the primary keeps clients out before the leader accepts
the request. It runs only under the reservation that the request names.

## Test

`test_guest_waits_for_a_rollback_that_the_primary_has_not_received` in `tests/test_delayed_changes.py`, which fails on
the previous release. The simulator's lineage workload now reserves before each rollback.
