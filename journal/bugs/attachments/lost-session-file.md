# A gateway without its session file took a stale guest for a new one

## Symptom

The project's own record listed it. After the file was deleted, a stale QEMU overwrote newer data.

## Cause

A missing file cannot be told from a first start.

## Fix

[The volume records each session](fenced-tag-at-second-gateway.md), also that of an untagged process.

A gateway that also moves to another pid namespace needs [more](changed-client-identity.md).

## Test

`test_guest_whose_session_file_is_lost_writes_until_another_client_has`.
