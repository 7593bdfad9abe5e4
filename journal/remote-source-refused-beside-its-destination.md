# A remote source cannot reconnect beside its destination

**Found by** the model that tested the rule of one writer.

**Symptom.** After the permit of a migration with a kept tag had expired or was revoked, the source's reconnect was refused.

**Cause.** `may_have_other_moved_owner` combines the destination's `kMovedOwnerFlag` with any record that moved without a permit, such as the source's own.

**Test.** `test_remote_source_reconnects_beside_a_revoked_destination`.
