# A full store refuses trims after an upgrade

**Found by** the model that tested the fixes for full file systems.

**Symptom.** The previous release had filled a store's ext4 or XFS file system. After the upgrade, a trim got `ENOSPC`. A deletion restored writes.
On btrfs the server exited at its start, which it also did before the [allocation of intent blocks](full-disk-omits-intent-records.md).

**Cause.** That fix refuses trims without those blocks. From the code, such a store has too few free segments to exchange one for them.

**Fix.** None was tried. The allocation stays, because a write could be lost without it.

**Measured later.** A simulated store with 64 MiB of data refused the trim in 15 of 15 seeds. It had 3 or 4 ready segments, of which a checkpoint
needs 2.3 to 2.6, so the exchange was refused. The guess that only small stores are affected was wrong: with 512 MiB, 2 of 8 seeds refused it too.
Lowering the limit would spend the reserve that a deletion needs. A seal inside the superblocks, which are always allocated, would need no exchange. It was not built.

**Tests.** `FullFileSystemTest.FullStoreWithoutIntentBlocksAdmitsTrims` and `test_copy_on_write_store_opens_on_a_full_file_system`, both expected failures.
