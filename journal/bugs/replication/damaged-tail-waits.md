# A damaged tail entry stops a whole volume

**Found by** the simulator's held faults ([rare-stalls.md](../../decisions/rare-stalls.md)) and the model that listed the known bugs. All tests are in
`DamageWaitTest`. No safe fix for the open cases was found. Their tests assert what `volume show` says they wait for.

## Fixed: the member with the intact tail reaches no controller

In an incomplete pair, that member refuses its partner's damaged log, which would raise `start_sequence` above the complete retained
copy. It could not propose its own, so the volume waited. Its refusal now carries its tail, which replaces the damaged one, and the
partner proposes again. This needs only the premise of every repair of a tail: the members' logs differ only in their length.

Accepting the damaged log while no controller is connected was rejected. With re-copy paused, a short disconnection would then stop
the volume until the budget rises. Test: `RetainedCopyServesIfTheIntactTailReachesNoController`.

## Open: a vouched member with a damaged tail

`VouchedMemberWithDamagedTailServesItsOtherBlocks` and `DamageTest.MemberWithDamagedTailWaitsDespiteVouch` leave the member in the same
state. In the first the entry was acknowledged, and dropping it reverts that write. In the second the partner never received it, and
keeping it replaces an acknowledged block with a marker that no copy can repair. The partner's log would also end below its
`keep_through`, so its intact disk would be quarantined. Either decision therefore loses confirmed data in one case.

The only alternative to waiting is to serve with the entry undecided until the partner returns. That gives one version two possible
contents, and changes the detection of old disks, repairs, releases and restores. The wait stays. A forced removal of the partner
ends it, at the cost of that block. A read error that ends also ends the wait, because the member now reads its tail again.

Letting the vouch cover the entry was tried with the seeded bug `vouch_covers_damaged_tail`. The first test then serves. In the second, the
checker stops at once: the controller records the absent partner as holding a version that it never received.

## Open: an incomplete pair while re-copy is paused

In `IncompletePairServesWhileRecopyIsPaused` no reachable copy is complete, and a budget of 0 forbids the fill. Exempting the fill would
break the budget in a large outage, which is when it matters. Reading each block from the copy that covers its latest version would be a
second read protocol. Neither was built.

Only `volume show` named the budget. `buddy status` said "no reachable member is complete", beside the same `recopy_paused` warning as for
a harmless pause. The volume's reason now names the budget, and the critical finding `volumes_wait_for_budget` names the command. Both
appear only if the running copies cover the history, so that a budget would help. Test: `StatusNamesTheBudgetOnlyWhileItStopsAVolume`.

In `RetainedCopyServesIfBothTailsOfAnIncompletePairAreDamaged`, neither member can repair the other, so `start_sequence` rises. The retained
copy probably has those entries, but a tail beyond `keep_through` may have diverged, and entries carry no epoch that would disprove it.
Any budget above 0 ends this wait with a fill of at most 4 MiB.
