# Clones that returned zeros

## Problem

An audit of 0.2.0 found two ways in which a clone returned zeros for data. Both reproduce on real processes, and
91,000 random schedules had seen neither.

1. A read across the end of a smaller parent skipped the clone's own blocks, if the part inside the parent was
   unwritten.
2. A member came back with a disk from before the copy of the parent, and the control plane was restored. The
   partner's view said that the clone had no parent, and the old disk's own view said that it was complete. Both
   were true when they were stored, but "complete" changes its meaning when the parent is dropped.

## Reads

The audit proposed one more condition in a fast path. The reader had three such paths, so I replaced them: the range
is split into runs, and each run is read from the one volume that has it. Reading the old code showed a sibling
that this also removes. After a damaged inherited block, the fallback to the parent read the whole range locally
again if any other block of it was written, and so failed again. The price is one request for each run instead of at
most two in total, only while the clone has a parent. I did not measure it.

## Who knows that a copy has the parent's blocks

| option | outcome |
| --- | --- |
| The restore compares the lineages of the stored views | Rejected. A member that merely missed the last view would look old, and a copy without a view would pass. Nothing would protect a read if the controller were wrong for another reason. |
| A log entry marks the independence | Rejected. A prepare raises the watermark of a copy that has no blocks at all, so the entry would prove nothing about this disk. |
| A dependent clone's coverage excludes version 1 | The cleanest, but failover, placement and the views all test for coverage from 0, and stored views of 0.2.0 would keep the old meaning. |
| **The copy stores that a fill with version 1 has finished** | Chosen. |

The store already writes a fill's progress atomically with its blocks, so that is the evidence, and the stores of
0.2.0 have it too. A flag in the copy's record keeps it when a later fill replaces the progress. The lineage gets
`has_copied_parent`, so that the demand for evidence does not depend on the old disk's own view.

Three places use it. A restore removes version 1 from the coverage of a copy without evidence, and an ordinary fill
repairs that. A member and a fill source that are asked to act without evidence quarantine their disk, like any other
old disk. The member's check alone gives right answers, but it would quarantine a whole disk for one missing range.

A clone that became independent under 0.2.0 lacks `has_copied_parent`. For it, only the restore has a check,
which uses the copy's own stored view. The member used that too at first. But an intact copy that missed the view of its
independence under 0.2.0, and then received another fill, looks the same, and its disk would have been quarantined.

## The workload

The old workload had volumes of 40 blocks, whole-volume reads and one request at a time. The new one draws sizes,
ranges and operations uniformly, and knows nothing about the end of a parent. With the first defect seeded
(`clone_ignores_blocks_past_parent`), 45 of seeds 1 to 1,000 failed, first seed 17. About 300 of those schedules run
the workload.

Its first 4,500 fresh schedules found two more defects, both in rollback.

- **A rollback never finished** (1 schedule). The primary refused a standby's detach as unavailable. The client took
  that for a broken primary and asked for a handover every 300 ms. Each new primary first waits for unknown
  clients, so none ever began. My first idea was to let a detach through, but a standby's first write has the same effect, and it
  would also restart a long rollback for ever. The refusal now has its own status, which causes no handover.
- **A rollback gave up too early** (1 schedule). A read of a damaged block stops waiting for an absent copy once the
  pair is rebuilt. The rollback used that rule, and left the volume half rolled back while the retained copy's server
  was restarting. A guest can repeat a read, so the rule stays for reads. A rollback now waits.

That fix looked only at the volume's own retained copies, and later schedules found two more absent copies. One belonged
to a clone's parent, so the parent's reply now says whether the damage is final. The other was missing from the view,
because its log had not been compared with that of a restarted primary. That one also gave guests `EIO` too early.

The next 9,000 schedules found two stalls, where a clone's primary was cut off from the parent and its buddy was not.
Writes kept succeeding, so the client must count the time since its *oldest* request progressed before it asks for a
handover.

The workload also runs through the schedules' restores. At first they did not find the second defect: with its checks
removed, none of seeds 1 to 2,500 with `--restore` reported a wrong read. The old disk was taken under load and faults, so
it nearly always missed a reconfiguration or a write, which gave it away. Half of these restores now pause the re-copy
for a while, and take the old disk when the clients have stopped. With the three checks removed, 8 of the first 830 seeds
then read zeros, first seed 10, and all 8 pass with the checks. Two more seeds found the same defect for an ordinary
fill, whose blocks an old disk lacked.
