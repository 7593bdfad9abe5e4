# Zeroed superblocks started a format

**Found by** the model that tested bad input, by zeroing the first MiB of a store.

**Symptom.** The server formatted the file in place, and overwrote data that could have been salvaged.

**Cause.** Two zero superblocks meant "new file", and `File` could not tell zeros from the end of the file.

**Fix.** `File` reports its size at opening. A format writes nothing else until the first superblock is durable, so a
file of more than one block has been a store. It counts as damaged, and is quarantined unchanged.

**Tests.** `StoreIoErrorTest.ZeroedSuperblocksAreNotTakenForEmptyFile`, and
`test_store_with_zeroed_superblocks_is_kept_unchanged`.
