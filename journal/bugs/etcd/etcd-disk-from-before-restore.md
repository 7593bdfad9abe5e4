# An etcd disk from before a restore outranked the current ones

## Symptom

The model that tested the contracts put back one member's disk from before a restore, and restarted all members. The
old disk led, and the records since the restore were lost.

## Cause

Every cluster with the same addresses had the same etcd identifier, while Raft's terms started again. The launchers
compared positions of different histories.

## Fix

The launchers agree on a random token before a bootstrap, and store it first, so that a restarted one keeps it. They
report the cluster identifier of their write-ahead log, and rank only logs of one cluster. A cluster that an earlier
release restored keeps its repeated identifier.

## Test

`test_disk_from_before_a_restore_never_outranks_the_current_ones` in `tests/test_etcd_damage.py`, and
`StartDecisionTest`.
