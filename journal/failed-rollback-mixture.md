# A failed rollback left a mixture of old and new content

## Symptom

The documentation stated it, and the model that listed the known bugs recorded it.

## Cause

The rollback wrote each block as it read it, so it found a block without an intact copy only after it had changed
others.

## Fix

A first pass reads every block that the rollback needs, and a failure there changes nothing. This doubles the
rollback's reads. If the last copy of a block is damaged between the passes, the other blocks are still rolled back,
and the command says so.

## Test

`WaitingRollbackTest.FailsWithoutAChangeWhenTheIntactCopyIsRemoved`.
