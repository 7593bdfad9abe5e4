# A migration that kept its tag completed, and then got `EPERM`

**Found by** the model that tested the clients, in 5 of 28 random histories of migrations.

**Cause.** The destination's gateway still had a session of that tag, from a failed migration or from a stay without a
write. The new process continued it, with its void claim, and never asked for one under the permit.

**Fix.** The gateway drops such a session if its process has ended and the tag is the last writer elsewhere. The client then
gets what any other gateway would give it.

That missed a guest that returned to the gateway of its killed source before its first write, and one that had never written.
So the gateway also drops an ended process's session if a permit is in force and the tag has a current session elsewhere.
The volume's records are then those after a source that sent `DISC`.

**Rejected.** Dropping every unwritten session of an ended process. That process may be an undetected relay, whose guest
would then get a fresh claim after another client's writes. For the same reason a fenced session stays, so a destination is refused
at its start if the tag wrote at that gateway and then elsewhere (3 of 153 random histories).

**Open.** The gateway cannot tell that a remote client has ended, so such a destination needs a new tag.

**Tests.** `test_repeated_migration_with_the_same_tag_writes_after_a_revocation` and `test_guest_migrates_back_*`.
