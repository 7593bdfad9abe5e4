# The writes of a dead temporary buddy kept one copy

## Symptom

The model that tested the core killed a temporary buddy while the old buddy was in maintenance. Its writes were not
copied when its wait ended, so they had one copy for up to four hours.

## Cause

The planner counted each copy whose disk had not reported a failure. An expired whole copy causes a full copy, but
nothing acted on an expired partial one.

## Fix

An unreadable partial copy whose wait has ended no longer counts as redundancy. It stays recorded, and no release
depends on this count.

## Test

`test_writes_of_an_expired_temporary_buddy_are_copied`.
