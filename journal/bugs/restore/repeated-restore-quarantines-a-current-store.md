# A repeated restore quarantines a current store

[one-history-per-restore.md](../../decisions/one-history-per-restore.md) has replaced the fix of causes 1 and 2, and its tests.

**Found by** the model that tested the latest fixes. The model that fixed it found the third cause.

**Symptom.** A restore had used outdated copies of two of three stores. Repeating it with the current stores, as the runbook
says, quarantined one of them, and `control confirm` then asked for that store.

**Cause.** Both copies of a store have one disk identifier, so the other servers' views of the outdated copy were applied to the
current store.

1. `retire_old_members` retired it because it lacked an epoch of the first restore.
2. As a retained copy, it quarantined itself because its log ended below `keep_through`.
3. If the volume had left both outdated stores, the current copies had no record. They counted as redundant, although only they
   had the writes that the first restore had missed. A restore point named an epoch, but the histories can fork within one.

**Fix.** A store without a promise from after the earlier restore loses only the record of that copy. A lost placeholder replaces
it as a member, so servers and failover need no new state. Its copy is retained if the history needs it. A restore point also
has the end of the members' log, and a copy beyond that is kept as diverged. If the later history is incomplete, or lacks both a
member and writes of the earlier one, `volume confirm --force` returns to the earlier history.

**Rejected on paper.**

- Choosing the earlier history without force. Two plain old disks give the same reports as two current stores.
- Always choosing the later history. A temporary buddy cannot complete it, so the volume would never serve.
- Applying the rule only to restores whose first term the log lacks. Two restores can use the same term.

**Cost.** A plain old disk from before an earlier restore is quarantined only if the backup's position reveals it. A volume that
has moved to two other servers continues there, so its missed writes are only kept and reported. The lineage has one more optional field.

**Tests.** `tests/test_repeated_restore_with_third_server.py`. All seven cases failed without the fix. In 24 random runs of the
procedure on real processes, no current store was quarantined, and each volume returned with the last data of one history. Five then
stalled when a member was killed. Four of them were repeated, and the only spare server held the diverged copy.
