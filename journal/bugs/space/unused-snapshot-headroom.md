# A volume whose snapshot held nothing got ENOSPC in an outage

## Symptom

The model that tested the core killed one of three servers, and overwrote degraded volumes until the spare space ended.
The first 4 KiB write to a healthy volume with a new snapshot failed.

## Cause

The controller renewed a headroom of 1% even without spare space, so the server required 2% to end that growth. A volume
with the minimum headroom therefore had none. The server also did not know why a disk lacked space.

## Fix

The controller renews no headroom on such a disk, and the server admits every write that fits the reservation. A write
beyond it fails only if snapshots have outgrown the disk. If temporary buddies have filled the disk, it waits.

## Test

`test_outage_fails_no_write_of_a_volume_with_a_snapshot`.
