# A rebuild ignored the only disk with space

## Symptom

The model that checked the record of requests restarted a temporary buddy. The next one was too small, and the rebuild
waited for space without end.

## Cause

Placement skipped every disk with a copy of the volume, and the planner every copy without a reservation.

## Fix

A retained copy without a reservation can be the target of a rebuild.

## Test

`test_rebuild_uses_the_disk_of_a_partial_copy`.
