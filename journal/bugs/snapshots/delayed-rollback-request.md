# A delayed rollback request reverted a later rollback and later writes

## Symptom

The model that tested the core held a rollback request in a proxy, rolled back and wrote again, and then delivered it.

## Cause

A rollback's ticket had no subject, so the leader found no later change. A subject alone would not have covered later
writes, which the leader never sees.

## Fix

The request names a [reservation](../attachments/deletion-races-open.md). No client can write before the leader has decided that
reservation, and the leader refuses a request for a decided one.

## Test

`test_delayed_rollback_reverts_no_later_write` in `tests/test_delayed_changes.py`. Both variants fail on the previous
release.
