# A third restore combined the stores of two that knew nothing of each other

**Found by** the model that wrote [one-history-per-restore.md](../../decisions/one-history-per-restore.md), which left it open.

**How it showed.** One backup is restored twice, each time with the same old stores, and gets a different write. A third restore has one member's
store from each. `control confirm` succeeded.

**Cause.** Both restores continue from the same term, so their epochs and their restore points are equal.

**Fix.** Each restore draws an identifier, which the restore point of every confirmed volume carries to the servers' views. If two views continue
from different restores whose terms overlap, neither the volume nor the restore can be confirmed, even by force, and no store is quarantined. A copy
of the other restore that reports after the confirmation counts as diverged.

**Rejected on paper.** A random offset of the term only makes the overlap rarer, because terms have 21 usable bits. An identifier in each store
would also refuse a server that has merely registered with a restore which then restored itself again.

**Cost.** 9 bytes for each restore point. Restores of a backup from before `upgrade finalize` have no identifier, and are still not told apart.

**Test.** `test_stores_of_two_restores_with_the_same_terms_are_not_combined`, which failed before.
