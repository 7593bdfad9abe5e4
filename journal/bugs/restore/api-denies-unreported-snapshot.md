# After a restore, the API denied a snapshot that still existed

**Found by** taking snapshots on real processes while one cell after the other was restored.

**Cause.** Until its servers have reported, a restored volume lists the snapshots of the backup. The API answered a `GET` of a later snapshot with 404. The leader refused
its `DELETE`, but the API then looked for the snapshot, as it does after a concurrent duplicate, and answered 204. The snapshot appeared again with the servers' reports.

**Fix.** The API draws no conclusion from the snapshots of an unconfirmed volume. A `GET` gets 503, and a `DELETE` the leader's refusal.

**Test.** `test_api_does_not_deny_a_snapshot_that_only_absent_servers_know`.
