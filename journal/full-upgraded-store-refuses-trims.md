# A full store refuses trims after an upgrade

**Found by** the model that tested the fixes for full file systems.

**Symptom.** The previous release had filled a store's ext4 or XFS file system. After the upgrade, a trim got `ENOSPC`. A deletion restored writes.
On btrfs the server exited at its start, which it also did before the [allocation of intent blocks](full-disk-omits-intent-records.md).

**Cause.** That fix refuses trims without those blocks. From the code, such a store has too few free segments to exchange one for them.

**Fix.** None was tried. The allocation stays, because a write could be lost without it.

**Test.** None, because the reproduction needs the previous release's program.
