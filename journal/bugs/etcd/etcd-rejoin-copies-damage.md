# A rolling restart copied one etcd member's damage to all three

## Symptom

The model that tested the contracts flipped one bit of a record on etcd's leader, and restarted the members one at a
time. All three then had the damaged value, and no controller could load the log.

## Cause

A rejoining member discarded its intact disk as soon as the others could commit, and etcd sent it the leader's
database file as it was.

## Fix

Before it changes the membership or its disk, the launcher downloads the leader's file, verifies it as it would its
own, and compares its head with the other members'. A damaged leader hands over to an intact member. Without one,
the launcher waits.

## Rejected options

etcd's `hashkv` shows that two members differ, but not which is intact, and a sole survivor has nobody to compare
with.

## Test

`test_rejoin_never_copies_a_damaged_database` in `tests/test_etcd_damage.py`.
