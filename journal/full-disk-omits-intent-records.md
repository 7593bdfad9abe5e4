# A full file system acknowledges writes without intent records

**Found by** the model that tested the store.

**Symptom.** A file system filled before its store had written an intent record. An unforced vouch then reverted a write whose unsealed
batch had been erased, and no finding reported it.

**Cause.** The records' blocks are holes until their first write, and that write is omitted without space.

**Fix.** Opening a store allocates those blocks. That fails only for an earlier release's store whose file system is already full.

**Test.** `test_write_to_a_full_file_system_has_an_intent_record`.
