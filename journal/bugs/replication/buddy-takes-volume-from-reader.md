# A buddy took a volume from a guest that had only read

**Found by** the model that tested the core. This is the fault of [the earlier bug](buddy-takes-volume-from-holder.md),
and it stranded about half of such volumes.

**Cause.** Without a holder, both members reported at once.

**Fix.** The buddy of a volume without a holder waits for 1 s, unless a client waits. If instead the primary loses both
its buddy and an idle reader, that reader complains to the primary's new buddy, as long as it reaches that server.

**Test.** `PartialPartitionTest.VolumeWithoutAHolderKeepsItsPrimaryWhenTheMembersArePartitioned`, which failed without
the fix. A test on real processes passed by chance without it, and was dropped.
