# A rebuild keeps a target that the survivor cannot reach

## Symptom

The model that tested the core removed a member while the temporary buddy had no space for a full copy, and the link from the
survivor to the chosen target was cut. Nothing was copied in 120 s, although an empty server was reachable.

## Cause

From the code: `VolumePlanner::choose_reserved_copy` returns the reserved target after any number of failures. The only
fallback needs a buddy with space in the survivor's zone.

## Fix

After four failed directives, the volume chooses another target and releases the empty reservation. See
[rejoin-behind-cut-link.md](rejoin-behind-cut-link.md).

## Test

`test_rebuild_replaces_a_target_that_the_survivor_cannot_reach`.
