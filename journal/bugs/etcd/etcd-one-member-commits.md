# One damaged etcd member gave two leaders of one term

## Symptom

The model that tested the contracts flipped one bit of `consistent_index` in a stopped member. Two controllers then
led the same term, and after the member's restart none led.

## Cause

The member skipped entries and kept an older head with a valid checksum. etcd evaluates a comparison on each member
separately, and a controller took that one member's success as a commit.

## Fix

The launcher refuses a `consistent_index` outside the Raft log. A smaller error leaves valid files, so
`ConfirmingClient` also has every read and every successful append confirmed by a second member, at the cost of one
round trip. The monitor reports a member whose head is behind that of another at the same Raft index.

## Rejected options

etcd's initial corruption check ends whichever member starts later, and its periodic check leaves a window and then
stops all writes. Confirming only appends is too little, because a controller reads its own false record back.
Comparing two members at one revision accepts a member that has stopped at an old one.

## Test

`ConfirmingClientTest`, and in `tests/test_etcd_damage.py`
`test_member_that_skipped_entries_is_outvoted_and_reported` and `test_damaged_database_never_starts`.
