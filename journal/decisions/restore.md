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

## Old disks

The proof above trusts both members' disks. A member that was rolled back first blocked its volume, because
a promise below the committed epoch was reported as a released copy. A release only raises the promise, so
that disk is provably old, and is now quarantined.

That exposed a wrong answer: an old primary and the buddy that it had replaced agree on the earlier
configuration, which was confirmed before the new buddy reported. Options:

1. Wait a few seconds for the servers that are alive. It fails whenever the new buddy starts last.
2. Always wait for every disk. One absent server would leave every running pair without failover.
3. Wait for every disk only if a member has restarted since the log was lost. Chosen. A running process was
   checked by the earlier controller.

## What the review added

**A buddy acknowledged writes before its view arrived.** With an old or lost primary, nothing recorded that
configuration, and 9 of 7,000 volumes in `simulate --restore` lost access to acknowledged writes.

| option | outcome |
| --- | --- |
| Store the start sequence and the proposer with the promise | Not built. It describes one step, so two failovers without a view leave the first replaced member's coverage unknown. |
| Hold the buddy's replies until its view arrives | Not built. Views are deferred in a mass failover, and a buddy may not reach a controller. |
| The primary forwards its view before the first append | Chosen. The controller's proof is unchanged, and the buddy would have stored that view later anyway. |

`check_no_later_writes` stays for the stores of 0.2.0, and for a tail that clients may have read.

**An old disk that lacked only a fill counted as complete**, from its partner's view, and would have returned zeros. The
copy's own older view cannot settle this, because "complete in epoch 7, promised epoch 9" is the state both after a
handover and after a rejoin with a gap. Refilling every copy without the latest view would turn replays into full copies. So each copy
stores the ranges that prepares skipped and that fills delivered, until a view shows it complete.

**A server that the backup lacked was not awaited**, so an old primary and its replaced buddy served stale data. The only
complete remedy is to let no restarted member continue without an operator, but the operator of an old disk cannot vouch
for it. Waiting for the disks that some view names misses a new server with one volume. A broadcast of each
admission costs 2,000 writes. Six servers now store each admission. They are the newest ones, so the records form a chain from
the backup's servers to the last one. The hole remains only if all six are old, lost, or missed the message.

In a small cluster, the old primary can be the only recipient, because the buddy is absent when its replacement joins.
Seed 81000082 lost a write that way. Each of the newest servers now gets the later admissions again with every session.
The return of a lost disk is not repeated, because the log does not record it.

**A second restore trusted the processes that had started during the first**, because they were running. Each report now
says whether the process has been in a committed configuration of that volume.

**After a false vouch, the skipped configuration's copy was deleted without a report.** The log now keeps the confirmed epoch, and a
later view from before the restore marks its copy as diverged.

**That server could become an empty buddy or a fill target before its first report**, and kept its blocks, whose versions
were higher. Waiting for the report would exclude every candidate for up to 3 s after each later change of the leader, and
would miss a copy that reported before a forced confirmation. Always deleting the copy would hide the divergence. So grants and
fill orders carry the restore point: the server refuses if its view is from a skipped configuration, and otherwise deletes
the copy first. A server that had kept running also got the new view in answer to its partner request, which replaced the
evidence. That request is now refused.

**Views omitted the copies on lost disks**, so a restore never used a removed disk that had returned. They now list them.

## What the random schedules found

- A disk that the backup listed as lost had returned and received copies, and was quarantined.
- A replacement disk was refused because the backup named its predecessor as the last copy.
- An unconfirmed volume with snapshots could be neither confirmed nor deleted.
- A member that had accepted the next prepare before its first view counted as released, which blocked `--force` too.
- With a lost primary, the advice was `--force` although another server had later writes. The message now says so.
- A watermark limit from the backup deleted a copy that had been a member since.
- A running server sent its damage report while its registration was being logged, so the backup's stayed in force.
- A copy with a later promise and no view counted as released if no member reported that proposal. Its missing ranges now
  show whether it has its coverage. They count only if they start at sequence 1, because 0.2.0 recorded no skipped range.

## An operator confirms the server list

The admission records left a hole: if only the rolled-back primary saw the new server join, the reports are identical to
those of a cluster in which nothing happened. The same unknown server can hold the only record of a clone.

| option | outcome |
| --- | --- |
| Six servers store each admission | Built (see 3d41e50), and removed. It makes the wrong answer rarer, but proves nothing. |
| Admit a disk only after two other servers have stored that | Not built. It blocks the replacement of a server in a small or mostly absent cluster, and misses the admissions of 0.2.0. |
| Always require `buddy vouch` | Not built. The operator of an old disk cannot vouch for it, and a vouch says nothing about clones. |
| `buddy control confirm` asserts that the server list is complete | Chosen. An operator can check that against an inventory. The controller refuses it until every known disk has reported. |

The cost is one command in every restore. Pairs that kept running are confirmed without it.

## Coverage that no view records

**A finished fill.** The buddy misses the view that shows it complete, the retained copy is released, and the primary's disk
is then old or lost. The data was intact, but `--force` refused. The absence of missing ranges proves nothing for a copy of
0.2.0, and a release that waits for the stored view would add a round trip to every recovery. So reports list the finished
fills. They list only those from before the session, once durable, because the confirmation records them as coverage.

**An absent retained copy** was dropped, which left the primary with the only usable old blocks (held seed 1500095530, where
the backup listed its server as removed). The schedules had avoided that case by starting such servers first. Waiting for the
copy would deny failover to running pairs during a zone outage. Trusting the view is wrong too, because the copy may have been
released since. It now stays recorded as unverified, like the partner of a vouched disk, until its report proves the coverage.

**A member that the backup listed as lost** had no copy in the restored record, and no view supplied one (seed 1500047388).
Unconfirmed volumes now keep their lost copies, and each member that reports has at least its epoch's log. The check in
`Reconfigurator` stays, because the stored log of an earlier restore can hold a live member without a copy.

**An old member need not have restarted.** In seed 1500046202, a duplicate of its store had been the member. The
confirmation then asked for the restart of a disk that it had already quarantined.

10,000 further schedules with `--restore` (at 513c274) had three failures:

- **Held seed 20444 lost acknowledged writes before its restore.** A duplicate store had been admitted, and the original had
  not yet received its fence. The link flapped between them, so both accepted one prepare. The original stored the writes,
  and the duplicate, as a confirmed member, then replaced the primary. Grants and prepares now name the candidate's
  incarnation. Never repeating a prepare on a new connection would also work, but would blame a candidate for each reset.
- Seed 42106 reported a false divergence. An old view had the copy's watermark limit, and a prepare after the check had
  raised the watermark. A skipped or filled range beyond the limit now shows that the check had passed. An unfinished
  fill leaves no such evidence, so it can still cause that report and a full copy.
- In held seed 21142, the simulated operator ignored the advice to delete a rolled-back store.

## An original that misses its fence

The review of the incarnation check kept an original running, cut off only from the controllers, beside its admitted duplicate.

- **The model had missed the loss** because a process consumed the prepare that it received. The prepare now stays in flight for the
  other process of that disk. Without the rule, Spin finds a stale read after 12,486 states.
- **A restore lost an acknowledged write.** The duplicate paired with the other member, which was cut off before its view, and then
  replaced it. After the restore, the original claimed the disk. Neither old member had restarted or had a later view, so their
  epoch was confirmed at once. The only evidence is the partner's higher promise, which now requires every report.
- **A client stalled without a bound,** because it kept its channel to the original. It now reconnects when a channel to an outdated
  address refuses a request. Reconnecting at each new address would let a backup's outdated address interrupt a serving pair.
- **A pair of two servers stalled without a bound** in 17 of 20 seeds. The original reconnected 1 ms after each connection of the
  duplicate, so it received and refused every prepare. A link now keeps a working connection to the registered address.

In 5 of 200 seeds of one scenario, a restore kept an absent copy that had been released just before the power failed. Only that
server's report can show this, and it does. But the record counted toward the release of another copy. No unverified copy does now.

## Two failures in 28,400 schedules at c171382

- **Seed 1660000286 discarded the last copy of the oldest blocks as diverged.** The first reported view was old, and had a watermark
  limit. The check was sent while the volume was unconfirmed, so the rule for outdated limits did not apply, and its answer arrived
  after the confirmation. Checks now wait for the confirmation, and a later epoch's view without the limit clears it.
- **In seed 1660900112, `--force` refused a volume with a complete copy.** Only a disk that was then rolled back had the latest view,
  and the replaced member had been released. If the candidate of the last proposal is lost, `--force` now takes that configuration.

## A released member and no view of its successor

Seeds 1795004752 and 1802504702 (2 of 1,094,600 schedules at d00941a) left a volume unconfirmed, even with `--force`. The
replaced member had been released before any surviving disk stored the new view. `--force` now also takes a proposal whose
candidate still has that prepare. The configuration starts at the candidate's watermark, which reports now include: skipped
ranges cannot show the start, because version 0.2.0 recorded none. If the proposer is lost and two copies have later prepares,
the volume still waits. Releasing a copy only after both members have stored their view would avoid the state, but needs an
acknowledgement of views, and was not tried.
