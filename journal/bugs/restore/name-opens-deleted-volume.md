# Before `control confirm`, a name opened a deleted volume

**Found by** the model that tested the restore's fixes. A volume was deleted by force while both of its members were
down, and its name was used again. The control plane was then restored from an earlier backup while both servers of
the new volume were absent. After a true vouch, the name opened the deleted volume.

**Cause.** A deletion leaves no evidence on members that missed it, and every disk with the successor is absent. A resize, a
snapshot or a deletion by name had the same flaw.

**Fix.** No present disk can rule the case out, so every lookup waits and every change by name is refused until
`control confirm`. Open connections use identifiers, and keep serving. `control confirm-names` releases names earlier. It
records identifiers, so it does not cover a volume that is reported later, and the next restore forgets it.

**Attempts and wrong guesses.** The wait alone was first rejected: one absent server would keep every volume closed, and push
the operator to remove it by force. `volume confirm` is no way to release a name, because operators use it as a query, and its
`--force` also gives up data.

**Cost.** A guest that reconnects between the restore and one of the two commands waits too.

**Tests.** `tests/test_unconfirmed_restore.py`: `test_name_never_opens_*` and
`test_only_confirmed_names_open_or_change_while_a_server_is_absent`.
