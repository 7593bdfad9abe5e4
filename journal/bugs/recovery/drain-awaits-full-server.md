# The drain of a slow or full server waited for 15 minutes

## Symptom

The model that tested the core followed the runbook and drained a slow server. Nothing moved, and `volume show` waited
for the reachable server to return. A full server behaved alike.

## Cause

A slow or full disk counts as absent, and the planner awaited it to save a full copy. A drain needs that copy anyway.

## Fix

A readable disk that is being drained is not awaited.

## Test

`test_drain_of_a_full_server_starts_at_once`.
