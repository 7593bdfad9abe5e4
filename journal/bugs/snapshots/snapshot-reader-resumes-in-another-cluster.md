# A snapshot's reader resumes on another cluster's snapshot

**Found by** the model that tested the operator's tools.

**Symptom.** A gateway restarted with its session file under a new cluster. A reader of `disk@base` reconnected, and got the bytes of that
cluster's `disk@base` without an error.

**Cause.** `is_same_export` compares a snapshot's volume identifier and sequence, which start again in each cluster.

**Open.** No fix was built. The record can keep the snapshot's random identifier in `claim.generation`, which is 0 for a snapshot in every
stored version. Replacing the sequence with it would refuse every reader that reconnects across an upgrade.

**Test.** `test_reader_resumes_only_on_the_snapshot_of_its_cluster`, an expected failure.
