# A write that a full buddy could not store blocked the volume

## Symptom

The models that tested the store and the record of requests filled a buddy's file system. After the first `ENOSPC`,
reads of that range, trims and attaches hung.

## Cause

The primary reported the failure, but the write stayed in its log, and the buddy stores entries in order.

## Fix

The primary appends no write while the buddy is full. If one is already in the log, it ends the epoch and drops its
uncommitted tail. Storing such writes from the buddy's reserve was not built: each volume can have 4 MiB in flight, and
the reserve can be as small as two segments.

## Test

`test_full_buddy_serves_reads_and_trims`.
