# Two guests kept writing an export that was no longer shared

## Symptom

The model that tested the clients removed a volume from `shared_exports` and restarted the gateway. Both guests
continued to write.

## Cause

Both were recorded as writers of one claim, so they skipped the step that revokes the other sessions.

## Fix

Each session passes that step once per gateway process, and it also revokes those that have not written.

## Test

`test_export_that_is_no_longer_shared_has_one_writer`, `ExportOpenerTest.ExportThatIsNoLongerSharedHasOneWriter`.
