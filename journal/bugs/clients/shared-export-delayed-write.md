# On a shared export, a remote guest's delayed write reverted a newer one

**Found by** the model that tested the changes to the gateway.

**Cause.** All anonymous connections of a shared export have one session and one claim. An open closed a silent connection of its
session only if it had a tag, so nothing stopped the abandoned connection's write.

**Fix.** An open closes every connection of its own session that has been silent for 3 s. Another guest of that export which is cut
off at that moment must reconnect too.

**Test.** `test_delayed_write_never_reverts_a_newer_one_on_a_shared_export`.
