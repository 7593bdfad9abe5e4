# A backup of an accidental new cluster replaced the lost cluster's only backup

**Found by** the model that tested the operator's tools.

**Symptom.** Once one empty server had joined the new cluster, a periodic `control backup` overwrote the file. `status --wait` succeeded
with no volumes, while the leader refused four of five servers.

**Cause.** Both guards recognized such a cluster only by its lack of disks.

**Fix.** The command compares the cluster identifiers of the file and of the new backup. `no_cluster` is also reported while at least as many servers of
another cluster are refused as have registered, or while a cluster without volumes hears of a later term.

**Test.** `test_empty_cluster_with_servers_is_reported_and_replaces_no_backup`.
