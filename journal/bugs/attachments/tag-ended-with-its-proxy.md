# A tagged guest's volume was deleted after its proxy had restarted

## Symptom

The model that tested the clients restarted a proxy under a running guest with a tag. A rollback and a deletion then
succeeded without `--force`.

## Cause

The gateway abandoned a session when its peer process ended, also if a tag identified the client.

## Fix

Only an untagged session ends with its process. Deleting the volume of a killed guest with a tag therefore needs
`--force`, until another client has written.

## Test

`test_tagged_guest_counts_as_attached_after_its_proxy_has_ended`.
