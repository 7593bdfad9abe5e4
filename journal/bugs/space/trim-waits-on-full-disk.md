# Trims waited without a bound on a full file system

## Symptom

Found by reading, and then reproduced with scattered trims between snapshots, on a full primary and on a full buddy.

## Cause

The store refuses zeroings once tombstones endanger its reserves, but only writes were ever answered with `ENOSPC`.

## Fix

Such a trim fails with `ENOSPC`. On a full buddy it is [dropped from the log](full-buddy-blocks-log.md) too.

## Test

`test_every_trim_is_answered_on_a_full_file_system`.
