# A restore after a restart of all servers undid revocations

**Found by** the model that designed [the keys](../../decisions/keys-and-rotation.md), as an accepted cost. The model that tested the operator's
procedures found the reverse: the backup's revocation refused the key that had replaced the revoked one since.

**Cause.** Only the servers' memory had the later revocations.

**Fix.** Each event loop keeps the controllers' signed list in a file beside its store, and returns it to a leader that lacks a part of it. That
replaces the copy in memory.

**Rejected on paper.** Enforcing the stored list at once. A server cannot verify the signature, so after a restore under new credentials it would
refuse new keys of the same names for good.

**Cost.** One synchronous write of the list for each revocation and event loop. The key works until the first server has registered and returned its list.

**Tests.** `tests/test_restored_revocations.py`, which failed before, and `ServersReturnTheLatestRevocationsAfterAPowerLoss`.
