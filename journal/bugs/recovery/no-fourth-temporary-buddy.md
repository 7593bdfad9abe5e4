# Writes hung after three temporary buddies

**Found by** the model that tested the core. With one of nine servers down in a cluster that was 88% reserved, a guest's write at
81 MiB got no reply, although four servers had spare space.

**Cause.** With three retained copies, `find_retained_copy` waived its placement rules, and with them the check for spare space.
It returned an exhausted former buddy, so no empty disk was considered. With fewer copies, an empty disk without spare space hid
a retained copy that had space but was in maintenance or in the primary's zone, or had failed a prepare. The same model saw
writes wait 20 s for the hold-down of a member that had returned in maintenance.

**Fix.** Any usable disk with space precedes any without. A sixth copy would start a merge of the partial copies into the new buddy's
spare space, so copies on exhausted disks are merged only into a buddy that could store the whole volume.

**The number of copies.** Views, stored copy records and control snapshots have variable length, and absent buddies could already
leave more than five copies. The only bound is one copy per disk. Beyond five, a disk without spare space is added only if no
retained copy is usable.

**Result.** The original case uses all seven other servers. Depending on the placement, their spare space can still be less than its 150 MiB.

**Tests.** `SpareSpaceReplacementTest.*` and `PlannerTest.CopiesWithoutSpareSpaceAreMergedOnlyIntoABuddyWithSpace`.
