# A guest of a shared export got EPERM after a gateway restart

## Symptom

The model that tested the clients started a second guest after a restart, before the first had written. One of them
could never write.

## Cause

The gateway did not know whether a broken session's claim was still valid, so the second guest got a rival claim.

## Fix

The request for a claim names the shared one, and the primary says whether it is valid.

## Test

`test_guests_of_a_shared_export_all_write_after_a_gateway_restart`.
