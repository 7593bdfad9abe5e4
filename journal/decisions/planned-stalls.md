# Stalls that recovery caused

## Problem

Three runs on 30 real servers stalled volumes for 6 to 26 s, or until the budget was raised, although a
complete copy was up throughout or after 1 s.

| fault | cause |
| --- | --- |
| A primary lacks a leader session for a moment while its old buddy is held down | The planner saw no complete member, and directed the temporary buddy to pair with the returned copy. A directive is obeyed only by a member whose partner is healthy, so it worked exactly when it was wrong. |
| A primary restarts during a replay | Its buddy replaced it. The planner then ranked members above retained copies, and filled the buddy while the complete copy was back. |

## Why 170,000 schedules missed both

The guess was that the gaps were too small. That is the lesser reason. `StallChecker` looked for a
complete *member*, and both faults leave a configuration without one. So the product's own mistake put the
volume outside the conditions.

| 1,000 held schedules on the unfixed planner | failures |
| --- | --- |
| The old checker | 0 |
| A check of each directive: no incomplete member replaces a complete one | 140 |
| Replaced complete copies count, and a fifth of the seeds have a budget of 0 | 8 more |

A budget of 0 stands for a large gap, and costs no CPU time. The checker also took the promise's limits
(400 ms per round trip instead of 20 ms each way, 100 ms per disk operation, 300 ms per log call), counts
draining servers as candidates, and no longer restarts its clock for attaches and commands. Those changes
alone found nothing in 10,000 held schedules.

## Fix

- With a complete member in the record, restoration only fills the other member in place, or waits. A member
  that really is lost is replaced by its partner, which needs no plan.
- The copy with the smallest gap is chosen, member or not. Its directive skips admission and back-off, and
  alternates between the members every second.
- **Wrong guess:** that this was enough. The first incomplete primary committed its tail, which raised the
  next `start_sequence` and gave the returning primary a gap of one write. With a budget of 0 it stayed
  down. An incomplete primary now leaves its tail uncommitted. Seed 5843 then showed that `AttachFence`
  assumed an empty tail at its construction.

Rejected: an incomplete member never replaces a complete one. An empty buddy's entries can be copied only
after a reconfiguration has fixed their range, so the alternative is a full copy.

## Reservations of volumes without entries

With `start_sequence` 0 an empty buddy is complete at its commit, and completeness implied a reservation
that nobody had checked. Only the planner reserves now, and it treats an unreserved member like one with a gap.

## The drill

It exempted a volume for the whole run, and every volume once two control members were down. It now
computes periods per volume, and the bench lists every stall of 5 s, since the longest would hide the others.

## Review of ca54f79 (seed 103175160)

Reviewed independently of its author. **Verdict: correct, and it hides no product fault.**

- It adds to the damaged set only the disk that each loop had open when its process last ended. Every
  recorded disk of that server was in the set already, so the addition is a disk whose registration is in
  flight. The fault does destroy that disk, so the old report of an intact disk was false.
- A disk that is formatted after the fault is not added, and losing it still fails the schedule. During this
  work the same check caught a store that quarantined itself after a transient read error.
- Side effect: a damaged disk that is never recorded keeps `has_full_redundancy` false. The rest of that
  schedule has no destructive fault and requires one copy of each block instead of two. That concerned 4 of
  10,000 held schedules, of which 4,810 damaged a disk, so it was left.
