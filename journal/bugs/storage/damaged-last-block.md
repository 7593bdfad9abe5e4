# No write repaired the damaged last block of a volume

**Found by** the model that tested the clients, with a size that is no multiple of 4 KiB.

**Cause.** A write up to the volume's end counted as partial, so it was merged with the block that could not be read.

**Fix.** If that block is lost, the bytes beyond the volume's end become zeros. An intact block is still merged, because the
primary's size may be outdated.

**Test.** `test_overwrite_repairs_a_damaged_last_block`.
