# A writer that knew of a lost write was served the older data

**Found by** the model that tested the store and the replication. `decisions/end-marker.md` had accepted the case.

**How it showed.** Both members are killed within 20 ms of a write, and both lose its header and its intent record. The same NBD connection then
reads the old data, and the verdict is `healthy`. A forced vouch had the same effect on a connected writer, and eleven tests asserted that it continued.

**Cause.** Every request carried the highest watermark that its client had seen, but only the rule that *clears* a truncation read it.

**Fix.** `LossDetector` compares it with the log at the start of the epoch, fences the attachment, and tells the leader. Three details:

- The log's current end would not do, because any new entry takes a lost sequence. So the request also names the watermark's epoch.
- Refusing the request would not do either. The evidence ends with the gateway, and the guest would continue after its next restart.
- An outage closes NBD connections, and the client's session used to end with them. The evidence now outlasts it, and the open is checked too.

The leader logs the existing entry of `writes_possibly_lost`, so the fix works before `upgrade finalize`.

**Left.** A reload of the gateway loses the evidence. A writer that stays idle while one epoch refills the lost sequences, and then another begins, is not
recognized. That would need the start of each epoch in the log, or a request from every idle writer after each failover.

**Cost.** After a real loss, the guest's disk fails until it is attached again. No round trip or device write. The client keeps 24 bytes per volume whose
writer has not disconnected.

**Tests.** `test_writer_of_a_lost_write_is_fenced_and_reported`, which fails on 0.4.0. `ErasedBatchTest` and the tests of `vouch --force` now require the fence.
