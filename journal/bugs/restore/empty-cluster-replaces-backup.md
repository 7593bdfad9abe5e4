# The empty cluster after a lost log could replace a good backup

**Found by** the model that tested the operator's tools. Controllers that start on an empty log create a cluster.
`status --wait` succeeded there, and a scheduled `control backup` overwrote its file with that cluster.

**Cause.** The running servers had followed a later term, so they never registered, and were never refused.

**Fix.** The verdict is `no_cluster` while a cluster without disks hears such a server, and a cluster without disks has
no backup. Raising the term so that the servers register was rejected: gateways would follow too, and tell reconnecting
guests that their volumes do not exist.

**Test.** `test_empty_cluster_after_a_lost_log_is_reported_and_replaces_no_backup`, which failed without the fix.
