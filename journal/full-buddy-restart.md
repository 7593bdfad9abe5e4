# A full buddy could not rejoin after a restart

## Symptom

The models that tested the store and the record of requests restarted a full buddy. The volume stayed unavailable.

## Cause

The buddy refused every prepare whose tail had data, and the tail held the [refused write](full-buddy-blocks-log.md).

## Fix

A primary that has not restarted drops the tail that it never committed. Any other tail may use half of the
cleaner's reserve. A larger one still waits for space or for a proposal of the full member.

## Test

`test_volume_serves_reads_after_its_full_buddy_restarts`.
