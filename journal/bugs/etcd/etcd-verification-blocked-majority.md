# The verification of a received database blocked the remaining majority

## Symptom

The model that tested the control plane paused etcd's leader just after a lagging member had received its database.
Guest writes stalled for 7 to 14 s. [etcd-lagging-member-copies-damage.md](etcd-lagging-member-copies-damage.md) had introduced this.

## Cause

The launcher's child asked only once whether the others could commit. It then held etcd's rename through the timeouts
of its calls to the silent leader, although the majority now needed this member, and refused the valid file.

## Fix

The child verifies the sender on a thread, and repeats the question every 100 ms and after a failure. Once the others
cannot commit, the file's own checks decide, as if the transfer had ended a moment later. A sender that has proved
damaged is still refused, because the transfer of its leadership can itself interrupt commits.

That alone left stalls of 5.2 to 6.3 s. The new leader sends a second file, and the others then seemed to commit,
because this member had begun to take part. So the child remembers that its vote was needed, until a majority of other
members answers. The delay of a refusal now also includes the verification's time.

The original case then stalled for 3.2 to 3.3 s (three runs, one machine with a load average near 80), against up to
1 s without any verification. Each run still logged one refusal of an invalid file, probably the new leader's
incomplete one, which the child also inspects at an unrelated rename.

## The remaining 3 s

One installation has three renames, and each waited again: for a probe of the silent leader, or for the delay of that
refusal. The child now repeats no probe within 2 s of finding its vote needed, and delays only a repeated refusal.
From the leader's pause to a controller's next commit took 2.76, 2.79 and 3.75 s before, and 1.21, 1.24 and 1.27 s after
(one machine, load average near 65, not alternating). The remaining second is the one timeout that tells a failed leader
from a slow one.

## Test

`ReceivedDatabaseTest.MemberWhoseVoteIsNeededWaitsOnlyOnce`, and
`test_lagging_member_keeps_a_valid_database_whose_sender_stops_answering`. Its first version paused the leader 10 ms
after the child's first commit, and passed without the fix. It now waits for the child's second connection.
