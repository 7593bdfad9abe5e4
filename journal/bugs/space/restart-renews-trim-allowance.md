# Restarts let trims use up a full store's reserves

## Symptom

Inferred [when the reserves were built](../../decisions/store-reserves.md), and then reproduced in 3 of 15 seeds: after trims between
snapshots and restarts, a deletion freed no space. 5,000 attaches and snapshots did not have that effect.

## Cause

The limit on the index's growth started anew from the size at each start.

## Fix

A store that starts with at most half of the cleaner's reserve admits no zeroing until it has its reserves again.

## Test

`FullFileSystemTest.TrimsBetweenRestartsLeaveSpaceForDeletion`.
