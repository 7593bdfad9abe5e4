# A killed guest keeps its gateway from serving a new cluster

**Found by** the model that tested the store.

**Symptom.** After the control log was lost and a new cluster was created, a gateway refused every export with "the controllers lead
another cluster", although its only guest had been killed. With a tag, or with the lost cluster's servers stopped, that lasted for the
whole 60 s of each run. Without either, the gateway recovered. A restart of the gateway ends it, as the message says.

**Cause.** A client adopts another cluster only while it has no volume open. A tag's broken session retains its export. Without servers,
the detach and the removal of the session's record get no answer, and are repeated.

**Open.** No fix was built. A gateway cannot tell a deliberate new cluster from an accidental one that a restore will replace, nor a
killed remote guest from one that will reconnect. Once it has adopted an accidental cluster, it abandons the lost one's sessions, and its
first new guest keeps it from the restored cluster. The operator's restart makes that decision.

**Test.** `test_gateway_serves_the_new_cluster_after_its_guest_is_killed`, an expected failure, which also checks the restart.
