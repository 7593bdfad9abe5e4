# The gateway aborted when it would log export_needs_tag

## Symptom

The model that tested the gateway opened a second anonymous client after another client's write.

## Cause

fmt 9 rejects `{:?}` for a string literal at run time, and unit tests format no log records.

## Fix

The reason is part of the format string. No other use of `{:?}` has a literal.

## Test

`test_gateway_survives_a_client_that_needs_a_tag`.
