# A rollback started although a member could not store it

## Symptom

The model that tested the core rolled a volume back during an outage, and with a full buddy. The command never returned, and
the volume could not be opened. With the full buddy it was reported as `healthy`.

## Cause

Only a rollback with a later snapshot was measured, and only against reservations.

## Fix

The leader decides on every measured rollback. It refuses one that writes data unless the primary, and the buddy or its likely
replacement, are not full and have a reservation or enough spare space. Running rollbacks count against that space.

Nothing reserves spare space, and a file system can fill later. A rollback that then waits makes its volume `unavailable`,
with the reason. `volume show` no longer prints a rollback as a client that does not answer.

## Test

`test_rollback_without_spare_space_finishes_or_is_refused`, and `RollbackSpaceTest`.
