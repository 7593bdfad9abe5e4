# A failover restarted a clone's copy of its parent

- **Finder:** the model that compared the documents with the promises.
- **Symptom:** after two failovers, a clone had sent 2.1 times its size.
- **Cause:** a copy stores the progress of one fill. The replay after a failover replaced that of the parent's copy.
- **Fix:** before another fill replaces it, the target saves the parent's resume block in the copy's record. The store makes
  mutations durable in order, so the record never precedes the blocks, and a release clears both.
- **Test:** `RecopyLimitTest.CloneResumesItsCopyAfterAFailover`.

Resuming at the end whenever `has_parent_blocks` is set was considered. It would cover only finished copies.
