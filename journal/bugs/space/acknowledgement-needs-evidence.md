# A full copy-on-write file system acknowledged writes without evidence

**Symptom.** On a full btrfs, a store without the `C` attribute or with a file-system snapshot acknowledged a write whose intent record had
failed with `ENOSPC`. After damage to that batch, an unforced vouch reverted the write.

**Cause.** The log had unwritten, preallocated space, but the record overwrites a block, which needs new space there. Its result was ignored.
The same held for the seal, and for attaches and snapshots in a store that lacks the records' blocks.

| option | outcome |
| --- | --- |
| The record's write waits for space | Rejected without building. It stops the log, and with it the deletion and the checkpoint that would free space |
| Refuse entries while a record has failed | Too late for the entry whose record fails first |
| **The log continues, and the reported position waits for a seal** | Chosen |

**Fix.** `Store::get_durable_position` stops before the first batch that lacks its record, until a seal covers that batch. The seal's write
waits for space, and the store counts as full meanwhile, so its partners replace it. Checkpoints use the log's own position.

**Left as it was.** Recovery ignores an unreadable record. Treating one as a loss would mark every copy after a single bad sector.

**Tests.** `MissingIntentRecordTest` and `FullFileSystemTest.AttachWithoutIntentBlocksIsAcknowledgedAfterADeletion`.
