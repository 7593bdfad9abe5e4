# An upgraded store kept both copies of a page adjacent

**Found by** the model that separated the copies of new pages.

**Symptom.** Damage to two adjacent blocks failed a whole store from before 0.3.0, also long after its upgrade.

**Cause.** Only a merge or the cleaner rewrote a page, and a shard without writes has neither.

**Fix.** After opening, the store reads the block behind the first page of each shard's base. If that is the page's copy, a merge of the shard
becomes due, within the usual budget, and the segment table is rewritten. A flag in the manifest was rejected, because stores that are already
upgraded lack it.

**Cost.** At most one background read per shard at each start, and one rewrite of the index. The old risk lasts until that has finished.

**Test.** `test_upgraded_store_survives_damage_to_its_adjacent_page_copies`, with both archives of store version 3. Without the fix it fails
because the runs are never rewritten.
