# A rebuild waited although the cluster had space

## Symptom

Known from [the experiments on snapshot space](../../decisions/snapshot-space.md), and reproduced on real processes: a volume with large
snapshots kept one copy after its buddy was removed.

## Cause

The free space was spread over all disks, and rebalancing only evens it out.

## Fix

The rebalancer moves copies off the emptiest eligible disk until the rebuild fits, and moves none to it meanwhile.

## Test

`test_volume_with_large_snapshots_is_rebuilt`.
