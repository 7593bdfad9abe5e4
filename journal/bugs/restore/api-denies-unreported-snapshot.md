# After a restore, the API denied a snapshot that still existed

**Found by** taking snapshots on real processes while one cell after the other was restored.

**Cause.** Until its servers have reported, a restored volume lists the snapshots of the backup. The API answered a `GET` of a later snapshot with 404. The leader refused
its `DELETE`, but the API then looked for the snapshot, as it does after a concurrent duplicate, and answered 204. The snapshot appeared again with the servers' reports.

**Fix.** The API draws no conclusion from the snapshots of an unconfirmed volume. A `GET` gets 503, and a `DELETE` the leader's refusal.

That first fix missed three other readers of the list. A repeated `POST /v1/snapshot-groups` got 200 for a group that had been deleted after the backup, and
`snapshot list VOLUME` and the library's `list_snapshots` returned the backup's list. All now share `check_snapshots_known`. `volume show` still prints
that list, beside the reason why the volume is unavailable.

**Test.** `test_snapshots_of_the_backup_are_not_reported_as_current`.
