# A revoked administrator's key could vouch for etcd members

**Found by** the model that tested the operator's procedures.

**How it showed.** After a power loss of two control hosts, `buddy vouch` with a revoked or retired key released their members.

**Cause.** A controller knew the revocations only from the log, and this request exists for the time when it cannot be read.

**Fix.** Each controller keeps them in the file `revocations`, and checks the request against it. A new leader also returns the
file's revocations to a restored log of the same cluster.

**Failed attempt.** Storing only what the controller had read from the log failed the test: a standby polls, and the power
loss came first. The leader already announces each change to its peers, so they now store that too.

**Rejected.** Refusing all connections by the file. After the restore of another cluster's backup by mistake, its
revocations would have kept the operator from restoring the right one.

**Cost.** One more file per controller, which 0.4.0 ignores. A controller that was down or cut off from the revocation until the
outage accepts the key until it hears from one that read the log.

**Test.** `test_revoked_key_cannot_vouch_for_etcd_members`, `StoredRevocationTest`,
`test_controllers_return_the_revocations_that_a_restore_has_removed`.
