# Proving a volume's configuration after a restore

## Problem

A backup names members that may have been replaced since, so trusting it serves stale data. Trusting
the highest promise accepts a prepare that never committed. The first rule needed both members to
promise exactly an epoch that the backup or a view in memory showed to be committed. After a total
power loss no view is left, so every volume that had failed over since the backup stayed unavailable,
and every volume created since was invisible.

## Options

1. Store the view with the copy, and keep the rule. A staggered power loss leaves members with the
   promise of a proposal that never finished, and those volumes would still wait for ever.
2. Also wait until every disk has reported, and take the highest view. A large fleet always has an
   absent server, and a server added after the backup is unknown, so this is neither live nor a proof.
3. Store the view and the last proposal, and ask that proposal's candidate. Chosen. Only the last
   proposal matters: a grant is issued only for the current epoch, so it refutes all earlier ones.

The view is a mutation in the store's log, ahead of the promise or the first write that depends on it.
The proposal rides in the promise's unused arguments. A first version rewrote one record with both
(9 operations per failover instead of 3), which overflowed batch headers and added 1 ms to
`HandoverStallTest.CommitsOfManyVolumesAreNotDelayedForBatching`. A view lists coverage only where it differs from the result of a plain
failover, so the views of a zone outage grow by the name and one integer.

A lost member cannot be ruled out as the proposer of a later configuration, so that case needs
`volume confirm --force`. Confirming it by itself once all known disks have reported was rejected for
the hole in option 2.

## Found on the way

- A recovered retained copy lacked its reservation, so the planner made a full copy (1,087,584 bytes
  in `VolumeThatFailedOverReplaysOnlyItsChanges`) in place of a replay.
- Running servers ignore a leader with a lower term, which a controller in restore mode is. It never
  learned their terms, so a second restore of one backup chose the same term again. Heartbeats now
  carry the term.
- That second restore also assigned the same volume identifiers. They now derive from the term.
- A recovered volume that was then deleted kept its copies, because its identifier still counted as
  unrecorded.

## Result

`RecoversEveryVolumeAfterRandomFaults` confirmed all three volumes without an operator, and read back
every acknowledged write, for each of 600 seeds (`BUDDY_RESTORE_SEED_COUNT=600`; 20 by default).
