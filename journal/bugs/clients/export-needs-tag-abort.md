# The gateway aborted when it would log export_needs_tag

## Symptom

The model that tested the gateway opened a second anonymous client after another client's write.

## Cause

fmt 9 rejects `{:?}` for a string literal at run time, and unit tests format no log records.

## Fix

The reason is part of the format string. No other use of `{:?}` has a literal.

The abort had hidden that an anonymous guest with a void claim got a read-only export from a second gateway, which
QEMU retries without end. It is now refused.

## Test

`test_gateway_survives_a_client_that_needs_a_tag`.
