# Closing the old disks of release 0.2.0's clones

**Problem.** A clone that became independent under the first 0.2.0 release has no `has_copied_parent`. An old disk of it that had received
[any fill](former-clone-returns-zeros.md) looks like an intact copy, and returned zeros.

| option | outcome |
| --- | --- |
| Demand evidence from every copy whose stored view has a parent | Failed earlier: it quarantines intact disks |
| Refill only those doubtful copies | Rejected. An earlier release may have accepted the old disk already, and replaced its stored view |
| **The members fill each other's version 1 once, and the lineage then gets the flag** | Chosen |

Nothing overwrites a higher version, and a damage marker never replaces data, so the exchange is idempotent. It reuses the two steps of a
parent copy, with the other member as the source. Afterwards both members have the ordinary evidence.

No record tells a former clone from a volume that only had snapshots, so both exchange, and the second kind sends no block. A volume without a
lineage, or whose `start_sequence` is 0, was never an independent clone. New lineages get `was_never_clone`.

**Cost.** A real former clone may copy its parent's blocks once in each direction. An old disk that was accepted earlier returns zeros until
its fill has ended, and loses them if its partner is lost before that.

**Tests.** `FormerCloneTest.OldDisk*` and `OnlyAVolumeOfAnEarlierReleaseExchangesParentBlocks`.

**Failed attempt at that cost.** Opening such a volume waited until its exchange had ended.
`OldDiskThatAnEarlierReleaseAcceptedReturnsNoZerosBeforeTheExchange` then passed. But the exchange needs both members, so an intact volume stayed
closed while one was absent: `IntactCloneFailsOverBeforeTheExchange` and both `IntactMember*` tests failed. It was undone. Letting the primary delay
only the reads of unwritten blocks, and only while its partner is present, was not tried. It would still return zeros after a failover.
