# A remote source cannot reconnect beside its destination

**Found by** the model that tested the rule of one writer.

**Symptom.** After the permit of a migration with a kept tag had expired or was revoked, the source's reconnect was refused.

**Cause.** `may_have_other_moved_owner` combined the destination's `kMovedOwnerFlag` with any record that moved without a permit, such as the source's own.

**Fix.** A gateway whose moved sessions are all standbys adds `kMovedStandbyFlag`, and that function ignores it. The volume's records
do not say which session is connected, so they cannot tell a destination from a broken session that once moved.

**Cost.** Between the source's exit and the destination's first write, a second remote VM with the tag counts as a reconnect at
the tag's earlier gateways. That was so already if the tag had never moved without a permit.

**Open.** For its first 3 s, a new primary has only the records, so it still refuses the source. QEMU retries within its `reconnect-delay`.

**Tests.** `test_remote_source_reconnects_beside_a_revoked_destination` and `test_second_remote_guest_is_refused_beside_*`.
