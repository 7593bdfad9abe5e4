# Before `control confirm`, a name can open a deleted volume (open)

**Found by** the model that tested the restore's fixes. A volume was deleted by force while both of its members were
down, and its name was used again. The control plane was then restored from an earlier backup while both servers of
the new volume were absent. After a true vouch, the name opened the deleted volume.

**Cause.** A deletion leaves no evidence on members that missed it, and every disk with the successor is absent.

**Fix.** None yet. No present disk can rule the case out, so only a wait is complete: `is_name_established` would be
false until `control confirm`.

**Attempts and wrong guesses.** That one line was not applied. `control confirm` needs every known server, so a
single absent one would keep every volume closed, and push the operator to remove it by force, which can lose data.
The wait needs a way to release one name first.

**Test.** `tests/test_unconfirmed_restore.py::test_name_never_opens_a_deleted_volume_while_its_successor_is_absent`,
an expected failure.
