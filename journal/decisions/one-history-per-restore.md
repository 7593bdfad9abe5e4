# A restore continues one history

**Problem.** Testing models found four faults in repeated restores:

1. A proposer aborted, because its view named a placeholder in place of its candidate.
2. A second restore admitted an old disk in 3 of 6 runs.
3. A gateway ignored the leaders of a second restore, whose terms were below one that only it had seen.
4. A server that was declared lost returned with a term of the first restore. That counted as a rollback of the log, and stopped every controller.

**Common cause.** Each restore starts a history, and the code tried to fit the traces of another history into the present one. For 1 and 2 it
merged two histories volume by volume ([the earlier fix](../bugs/restore/repeated-restore-quarantines-a-current-store.md)), although the current store of a
missed history and a plain old disk send the same reports. For 3 and 4 it assumed that all terms of all histories are in one order.

**Decision.** Histories are never merged.

- The merge is deleted: placeholders for live stores, the return to an earlier history, and the exception from the quarantine. A member that lacks a
  committed epoch is old, whatever the reason. Its file is kept, and `control confirm` refuses until the operator has decided.
- A disk that the restore was confirmed without, and whose position the log lacks, is refused. It is no witness of a rollback.
- Every peer tells a leader of a lower term which term it has followed, so a restore hears clients as it hears servers.
- All three refusals name one procedure: keep the cluster on its stores, and read the missed ones in a temporary cluster. That needs no outage, whereas
  the old procedure restored the real cluster a second time.

The end of the log in a restore point stays. Without it, a missed copy of a volume that has moved away would be released as redundant.

| rejected on paper | reason |
| --- | --- |
| Terms from the wall clock | They order restores that know nothing of each other, but make safety depend on clocks. Epochs and volume identifiers would exceed 2^53, which JSON readers round |
| Clients forget their term after a timeout | They would keep routes with higher epochs than the new history's |
| A history identifier in the nonce | It would keep a server that was added after a restore as a witness of a rollback. Half of the disks must verify the log anyway |
| Quarantining the store in fault 4 | A server obeys no such order from a leader of a lower term, and for good reason |

**Cost.** A repeated restore with the current stores no longer keeps them in service if a third server took part in the first one. It quarantines
them, and their missed writes are copied out by hand.

**Left.** Two restores that know nothing of each other still use the same terms. A third restore that is given stores of both cannot
tell them apart, so the refusal says to move the store away. A client that is unreachable for a whole restore needs a restart, which its error says.

**Tests.** `RepeatedRestoreTest`, `SecondRestoreQuarantinesAStoreFromBeforeTheFirst`, and `tests/test_repeated_restore.py`, which follows the procedure.
