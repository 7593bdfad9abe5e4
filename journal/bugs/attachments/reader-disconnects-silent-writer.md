# A reader took the disk of a guest whose network was interrupted

## Symptom

The model that tested the clients ran `qemu-img info` during an interruption of 4 s. The remote guest could never write
again.

## Cause

Every open closed a writer's connection that was silent for 3 s, and an anonymous writer could not reconnect.

## Fix

Only another client's write or the tag's own reconnect closes a silent connection.

## Test

`ExportOpenerTest.ReadersLeaveASilentWriterItsConnection`.
