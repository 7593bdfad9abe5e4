# Cleaning and defragmentation destroyed or hid a damaged block

**Found by** the model that tested the core, with a read error of a few seconds while an idle store defragmented.

**Symptom.** The block was lost on that disk, but the volume stayed `healthy`, and nothing repaired it. After the loss of
the other disk, it returned `EIO` for good.

**Cause.** `IndexMerger::move_blocks` moved whatever the read had left in its buffer, with the old checksum. Only a later
read or the scrub could notice.

**Fix.** An unreadable block stays in place. Every moved block is verified, and the store reports the bad ones to the
`DamageTracker`, which repairs them. The cost is one checksum per moved block.

**Tests.** `StoreIoErrorTest.CleanerKeepsUnreadableBlock` and `CleanerReportsUnreadableAndCorruptBlocks`.
