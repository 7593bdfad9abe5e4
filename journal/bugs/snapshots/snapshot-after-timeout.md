# A snapshot was taken after its command had failed

## Symptom

The documentation stated it, and the model that listed the known bugs recorded it. The snapshot held writes that were
sent after the command had returned.

## Cause

The leader answered with a timeout, but left the request in the lineage.

## Fix

The leader cancels a snapshot that has not been taken, and answers only when that is in the control log. A command
that loses the leader cannot learn the outcome, and says that the request may still take effect.

## Test

`test_snapshot_is_not_taken_after_its_command_has_failed` in `tests/test_delayed_changes.py`, which fails on the
previous release. The simulator's lineage workload checks it after each timeout.
