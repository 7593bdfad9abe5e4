# A killed anonymous client locked out later ones for good

## Symptom

The model that tested the gateway deleted the session file, which had been the remedy, and anonymous clients were still
refused.

## Cause

Only the session's own gateway removed the volume's record.

## Fix

`buddy volume forget-clients` removes the records that can no longer write. Deleting the file cannot suffice, because a
lost file must not admit a stale guest.

## Test

`test_forgetting_a_killed_anonymous_client_admits_later_ones`.
