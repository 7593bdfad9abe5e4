# A finished rollback was reported as refused

## Symptom

The model that tested snapshots and clones killed a primary that had finished a rollback but not reported it. A reader
reached the next primary first, and the command failed with "is attached" although the volume was rolled back.

## Cause

The outcome was only in the primary's memory. Its successor started again, and refused because of the reader.

## Fix

The entry that ends a rollback stores the outcome with the reservation's number, until a view no longer has the
request. Every primary reports that outcome. This needs a new store operation, and so format version 4.

## Test

`ReservationTest.NextPrimaryReportsAFinishedRollbackDespiteAReader`.
