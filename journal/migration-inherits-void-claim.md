# A migration that kept its tag completed, and then got `EPERM`

**Found by** the model that tested the clients, in 5 of 28 random histories of migrations.

**Cause.** The destination's gateway still had a session of that tag, from a failed migration or from a stay without a
write. The new process continued it, with its void claim, and never asked for one under the permit.

**Fix.** The gateway drops such a session if its process has ended and the tag is the last writer elsewhere. The client then
gets what any other gateway would give it.

**Rejected.** Dropping every unwritten session of an ended process. That process may be an undetected relay, whose guest
would then get a fresh claim after another client's writes.

**Open.** The gateway cannot tell that a remote client has ended, so such a destination needs a new tag.

**Test.** `test_repeated_migration_with_the_same_tag_writes_after_a_revocation`.
