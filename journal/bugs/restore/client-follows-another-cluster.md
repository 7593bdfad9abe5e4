# A running guest read a volume of another cluster

**Found by** the model that tested the operator's tools.

**Symptom.** After the loss of every etcd disk, the controllers created an empty cluster, two empty servers joined it, and new volumes were
created. Five of six guests that had stayed connected then read the new volumes' bytes, without an error.

**Cause.** Volume identifiers start at 1 in each cluster, and routes named no cluster. The gateway took the new volume 1's route for its own.

**Fix.** Each route update names its cluster. While a client has a volume open, it ignores other clusters' routes and deletions, and
fails the lookups that they answer. Starting each cluster's identifiers at a random offset was rejected: the skipped range must not count as
deleted, and the only means for that, a restore's unrecorded range, also admits reported volumes.

**Test.** `test_guest_never_reads_a_volume_of_another_cluster`.
