# A restarted gateway recorded a tag's outdated session again

## Symptom

The model that tested the gateway moved a tag to another gateway before its first write, and started the former one. The
tag's writes then got `EPERM`.

## Cause

The gateway repeated the insertion of a record that the tag's later attach had removed.

## Fix

A session from a file is inserted only while its claim is current. So only its own gateway knows a client that was
fenced before the upgrade.

## Test

`test_tag_writes_after_its_former_gateway_has_returned`, `ClientTableTest.RestartedGatewayInsertsNoVoidClaim`.
