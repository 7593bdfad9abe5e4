# A membership change left etcd without a majority

## Symptom

The model that tested the operator's tools found two procedures that ended without a leader, for good:

1. After `--sole-survivor`, the first joining member's etcd exited once before it had stored anything.
2. In a reduction from two members to one, the unit restarted the removed member before the operator stopped it.

## Cause

1. The launcher added a voter before it ran. Beside one voter that raises the majority to two, and the empty disk
   then waited for a majority that needed it. The same held for growth from three members while one was down.
2. A launcher rejoins whenever the others commit, so the operator stopped one of two voters.

## Fix

1. Beside an odd number of voters, a member joins as a learner, and the launcher's child promotes it once it has
   started and caught up. Beside an even number, the voters that commit the addition remain a majority. etcd permits
   one learner, so another launcher waits, and removes a learner that does not run after 10 s. A learner confirms no
   read, and `status` reports it as impaired. Before etcd 3.4.14, `--force-new-cluster` panics at a learner's entry
   (etcd-io/etcd#12285), so `--sole-survivor` refuses those versions.
2. The procedure, and the finding that prints `etcdctl member remove`, first take the member's configuration file away.

## Rejected options

None of these was built.

| option | reason |
| --- | --- |
| Start an empty disk with the listed identity if that has no name yet | A member can vote before its name is committed |
| Always join as a learner | Every restart in a cluster of three would leave two voters until the copy has ended, and the start order would count a running learner towards a majority |
| A launcher refuses to rejoin if its name is not listed | An interrupted rejoin and `--sole-survivor` leave the same list, and those members must rejoin unattended |

## Test

In `tests/test_etcd_membership.py`, with etcd 3.4.23: `test_member_joins_a_sole_survivor_after_a_failed_start` and
`test_failed_join_blocks_neither_the_log_nor_the_next_join` fail without the fix.
`test_removed_members_cannot_rejoin_when_their_units_restart` follows the new procedure, which needs no new code.

A script killed the joining member, the survivor or all three, after the addition, the start or the promotion, with
and without a Raft snapshot. All 18 cases ended with three voters that commit.
