# A clone's copy stalled at each repaired block of its parent

**Found by** the model that tested the store. Each corrupt block cost 16 s, although its repair took 0.2 s.

**Cause.** After the repair nothing read the chunk again, until the controller found the fill stalled.

**Fix.** The source reads it again as soon as one of its blocks has been repaired.

**Test.** `test_clone_copy_continues_after_a_repair_of_its_parent`, which failed without the fix.
