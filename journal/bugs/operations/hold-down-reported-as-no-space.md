# A hold-down was reported as a lack of space

## Symptom

The model that tested the core restarted the spare server of an empty cluster before a rebuild. The status advised
adding servers.

## Cause

The planner had one reason for every rebuild without a target.

## Fix

If the buddy has space and is held down, the plan names that wait.

## Test

`test_hold_down_of_a_rebuild_target_is_no_lack_of_space`.
