# Two waits for one dead holder exceeded the stall bound

**Found by** the model that tested the core. The holder's gateway and the primary died together. The guest, restarted on
another gateway, wrote after 5.1 s.

**Cause.** [The buddy's wait for the holder](../replication/buddy-takes-volume-from-holder.md) took 2 s, and the new primary's 3 s.

**Fix.** While another client waits, the buddy waits 1 s for a silent holder. The original script now measures 4.1 s.
The new primary's wait protects a live holder, so it stays.

**Test.** `PartialPartitionTest.VolumeOfADeadHolderFailsOver`, whose tighter limit failed without the fix. A test with a
library attach did not fail, because that counts its wait from the submission.
